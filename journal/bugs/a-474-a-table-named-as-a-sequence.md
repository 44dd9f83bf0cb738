# A-474: A table may take the name of a sequence (open)

**How it showed.** An independent test of the fixes of lists and dumps, by a model, made a table `t_id_seq`, and `pg_dump` failed.

**Cause.** A new table's name is not checked against those of sequences.

**Fix.** None has been tried.

**Test.** Its case in `tests/bugs/lists_and_dumps.py`, which is expected to fail.

**Cost.** None yet.
