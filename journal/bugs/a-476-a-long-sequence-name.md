# A-476: A sequence's name may be longer than PostgreSQL keeps (open)

**How it showed.** An independent test of the fixes of lists and dumps, by a model, could not restore a table with a name of 63 bytes and a `SERIAL` into PostgreSQL.

**Cause.** PostgreSQL cuts the sequence's name short, and it is then the table's.

**Fix.** None has been tried.

**Test.** Its case in `tests/bugs/lists_and_dumps.py`, which is expected to fail.

**Cost.** None yet.
