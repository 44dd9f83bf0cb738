# A-476: A sequence's name may be longer than PostgreSQL keeps

**How it showed.** An independent test of the fixes of lists and dumps, by a model, could not restore a table with a name of 63 bytes and a `SERIAL` into PostgreSQL.

**Cause.** PostgreSQL cuts the sequence's name short, and it is then the table's. So is that of the primary key.

**Fix.** Names of sequences are told apart by their first 63 bytes, unless the table's own is longer. The key of a table with just 63 bytes has the name that PostgreSQL gives it.

**Test.** Its case in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** Those names change, which the changelog says. Two such tables whose first 58 bytes are alike need names for their keys.
