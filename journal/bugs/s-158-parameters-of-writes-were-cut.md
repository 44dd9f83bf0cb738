# S-158, S-159, S-168: A parameter with several places was described by a narrow one, so drivers cut it

**How it showed.** With asyncpg and pgx, `UPDATE t SET day = $1 WHERE at <= $1` of noon missed the rows of that morning, and `INSERT INTO t (at, day) VALUES ($1::timestamp, $1)` stored midnight (S-158).
Those drivers cut a value to the type that `Describe` gives. Fractions, and the last digits of a double, were lost in the same way, also in `MERGE`.
In a query, `WHERE at >= $1 HAVING max(day) < $1` and `at >= $1 AND day <= $1::date` lost the time of day (S-159). An independent tester of [S-155](s-155-fractions-of-parameters.md) found both.

**Cause.** A write gave a parameter the type of its column, where PostgreSQL reads `FROM`, `WHERE` and earlier values first. In a query, S-155 had corrected only integers.

**Fix.** A write also describes [the query that only chooses its rows](../../crates/statements/src/sql/parameters.rs), and a query finds the first place of a time as it does that of a number.
That place wins if its type keeps more of a value. Where PostgreSQL's type is the narrower one, Silt's is left as it was, so the value is used as it was sent.

**Tests.** The cases.

**Cost.** `Describe` plans such a statement once or twice more.

**Without a description,** `SET n = $1 WHERE price <= $1` of `2.6` got `22P02`, because a plain value was read by its column alone. An `UPDATE` now describes itself if a repeated fraction is assigned to an integer.
Describing every write with a repeated parameter was rejected, since it would plan each such upsert.

**Attack.** An independent tester ran about 300 statements with a repeated time or number through asyncpg. None that had been right was wrong. An aware `datetime` is now refused by the driver where the first place is a `TIMESTAMP`, as it is with PostgreSQL.
The `RETURNING` of an `UPDATE`, and the later `WHEN`s of a `MERGE`, still came after the new values. They are now read first too, but for a `WHEN` that names a parameter of an earlier clause's values.

A second independent tester ran about 360 statements with `RETURNING` or `MERGE` through asyncpg and libpq. None that the last release had right was wrong.
But the wider type is not always harmless (S-168). In `SET instant = $1 WHERE at <= $1`, asyncpg was asked for a `TIMESTAMPTZ`, and so read a naive `datetime` in the client's zone, where PostgreSQL reads it in the session's.
The last release did so too. Now a `TIMESTAMP` that is read first also wins over a `TIMESTAMPTZ`, as in PostgreSQL. So asyncpg refuses an aware `datetime` there, and an offset in a text is ignored.

**Attack.** Of 74 writes through asyncpg in another zone, an independent tester of S-168 found 19 that now agree with PostgreSQL, and none that is worse.
