# A-505: A string that copies no row and truncates loses rows

**How it showed.** An independent test of transactions and DDL, by a model, repeated `INSERT INTO archive SELECT * FROM inbox; TRUNCATE inbox`. 11 of 40 acknowledged rows were in neither table.

**Cause.** If the earlier statements had written nothing, the last was run as a lone one. At a conflict it started again by itself, and forgot what they had read.

**Fix.** A statement is lone only if those before it have read no table either.

**Test.** Its cases in `tests/bugs/writes/drained_tables.py`.

**Cost.** The last statement of such a string can get `40001`, as it always could after one that wrote.
