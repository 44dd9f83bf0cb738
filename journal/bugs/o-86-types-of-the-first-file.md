# O-86: `silt load --create` rounded later Parquet files to the types of the first

**How it showed.** An independent review loaded a folder whose first file had integers where the second had floats, as pandas writes them. `1.5` was stored as 2, and keys were merged. So were a timestamp after a date,
a double after a `REAL`, and a decimal after one of fewer places. The load reported success.

**Cause.** Only the first footer was read. The fix of [D-14](d-14-load-guesses-change-values.md) had covered only CSV and JSON.

**Fix.** Every footer is read, and a column gets a type that holds all of its types, or else `TEXT`. Long integers beside floats are read, to see whether a float holds each.

**Test.** The case.

**Cost.** With `--create`, the client reads the footer of each file, and sometimes such a column.
