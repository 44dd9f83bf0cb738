# S-164: A string that was appended to a `BYTEA` was stored as other bytes

**How it showed.** `SET bytes = bytes || $1` of a declared text `ab` appended the one byte `0xab`. The same statement failed for a `JSONB` or an `INT[]`. All three had worked, though PostgreSQL refuses them.
An independent tester of [W-151](w-151-a-text-parameter-beside-an-array.md), whose fix had caused it, found it.

**Cause.** The two were joined as texts, and the column then read `\x78ab` as bytes. PostgreSQL does not assign a text to such a column.

**Fix.** Where `||` gives the whole value of such a column in `SET` or `VALUES`, a declared string is a quoted literal again.

**Test.** The case.

**Cost.** None is known. Inside another expression, or in `INSERT … SELECT`, the two are still joined as texts, and such a column then reads that text as it does any other.
