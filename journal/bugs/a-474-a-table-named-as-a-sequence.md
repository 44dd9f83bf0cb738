# A-474: A table may take the name of a sequence

**How it showed.** An independent test of the fixes of lists and dumps, by a model, made a table `t_id_seq`, and `pg_dump` failed.

**Cause.** A new table's name is not checked against those of sequences.

**Fix.** Creating or renaming a table or a view to that name gets `42P07`, as in PostgreSQL. `UNDROP` is never refused for it.

**Test.** Its case in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** Such DDL looks through the columns of its schema.
