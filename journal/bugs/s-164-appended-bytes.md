# S-164, S-167, S-169: A string that was appended to a `BYTEA` was stored as other bytes

**How it showed.** `SET bytes = bytes || $1` of a declared text `ab` appended the one byte `0xab`. The same statement failed for a `JSONB` or an `INT[]`. All three had worked, though PostgreSQL refuses them.
An independent tester of [W-151](w-151-a-text-parameter-beside-an-array.md), whose fix had caused it, found it.

**Cause.** The two were joined as texts, and the column then read `\x78ab` as bytes. PostgreSQL does not assign a text to such a column.

**Fix.** Where `||` gives the whole value of such a column in `SET` or `VALUES`, a declared string is a quoted literal again.

**Attack.** An independent tester ran 30 such statements through libpq and JDBC. Inside another expression, in `INSERT … SELECT`, and in a subquery, the other bytes were still stored (S-167).

**Fix of S-167.** If a write joins a text to bytes, and then has a text for a `BYTEA` column or fails to be analysed, it is [planned again](../../crates/query/src/planner/mod.rs) with a quoted literal for each declared string beside `||`.

**Attack on that fix.** Another independent tester ran about 900 writes through libpq, JDBC and asyncpg, also with quotes, backslashes and SQL in their strings. No parameter became SQL, and none that the last release had answered as PostgreSQL does had changed.
But the second planning also takes a few writes that PostgreSQL accepts (S-170), and misses a few that it refuses (S-171). [The operator is now refused](s-170-rare-joins-with-bytes.md), in place of this fix and that of S-169.

**Tests.** The cases.

**Cost.** Such a write is planned twice. In it, a declared string beside an array of texts is read as an array, as it was before W-151.
Inside another expression, `doc || ?` of a `JSONB` is a text, as in PostgreSQL, so `jsonb_set(doc, '{k}', doc || ?)` is refused.
So is `coalesce(bytes || ?, bytes)`, as in PostgreSQL. The last release took it.

**S-169.** `SET bytes = bytes || name` of a text column read that text as hexadecimal digits, as it did in the last release. It is now refused with `42804`, as in PostgreSQL.
The check asks only whether a write joins a text column to bytes anywhere, and has a text for a `BYTEA` column that is not a plain literal of its select list. So it may refuse a write in which the two are unrelated. A cast to `bytea` avoids that.

**Attack.** In about 210 writes of `BYTEA`, an independent tester of S-169 found nothing valid newly refused. A subquery's text is still read as hexadecimal digits (D-163).
