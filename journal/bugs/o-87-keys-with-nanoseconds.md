# O-87: `silt load --create` made a key that drops nanoseconds

**How it showed.** An independent review loaded two rows whose times were 100 nanoseconds apart, with the time as `--key`. It printed `Loaded 2 rows`, and the table had one.

**Cause.** The key was made a `TIMESTAMP`, which has microseconds, and a load is an upsert.

**Fix.** In CSV and JSON, such a key becomes `TEXT`. In Parquet, a key column of nanoseconds is read first, and the load is refused if any value is not a whole microsecond.

**Test.** The case.

**Cost.** That refusal, even if no two keys would have met. A table that its owner has declared still holds microseconds, as for `INSERT`, and so does a column outside the key. An `INT96` is read in microseconds, and is not checked.
