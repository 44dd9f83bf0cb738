# W-151: A text parameter that was joined to an array was read as an array, and a UUID could not be joined to a text

**How it showed.** An independent tester of clients ran `SET tags = tags || ?` with JDBC's `setString`. `red` got `22P02`, and `{a,b}` stored two items where PostgreSQL stores one. `'user:' || id` failed for a UUID.

**Cause.** A parameter that is declared as a text takes the type of its place, as a quoted literal does. That is harmless where PostgreSQL would refuse it, but `||` takes a text. DataFusion holds a UUID as bytes.

**Fix.** Such a parameter is a text beside `||`, and a UUID beside a text is cast to one.

**Test.** Two cases in `tests/bugs/sql/generated_sql.py`.

**Cost.** `doc || ?` of a `JSONB` and a declared text now joins texts, as in PostgreSQL, where it merged objects. Write `?::jsonb`. It [still merges them](s-164-appended-bytes.md) as the whole value of a `JSONB` column in `SET` or `VALUES`.

**Attack.** An independent tester ran about 230 statements with `||`, with and without declared types and `Describe`. None that had agreed with PostgreSQL had stopped. But `SET bytes = bytes || ?`, which PostgreSQL refuses, [stored other bytes](s-164-appended-bytes.md).
