# A-473: Any view of nulls may be given other types

**How it showed.** An independent test of the fixes of lists and dumps, by a model, replaced one, and a view above it gave `42883`. No release had it.

**Cause.** By reading, it is taken for one of `pg_dump`'s placeholders, which may change type since L-196.

**Fix.** A placeholder cannot be told from any other view of nulls, and a dump makes views above it before it replaces it. So each view above one that could be planned must still be after the replacement, or that gets `42P16`.

**Test.** Its case in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** Those views are planned twice.
