# A-473: Any view of nulls may be given other types (open)

**How it showed.** An independent test of the fixes of lists and dumps, by a model, replaced one, and a view above it gave `42883`. No release had it.

**Cause.** By reading, it is taken for one of `pg_dump`'s placeholders, which may change type since L-196.

**Fix.** None has been tried.

**Test.** Its case in `tests/bugs/lists_and_dumps.py`, which is expected to fail.

**Cost.** None yet.
