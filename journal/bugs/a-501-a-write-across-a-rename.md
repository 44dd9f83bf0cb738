# A-501: An open write lands in a table that has been rotated away

**How it showed.** An independent test of transactions and DDL, by a model, renamed a table, made a new one and archived the old. An insert that was open throughout then committed into the old one.

**Cause.** A write followed its table by id, and counted as having come before the rename. But statements after the rename had not seen it.

**Fix.** A commit relies on each name under which it wrote still meaning that table, and the log checks that. It also fails if a column's name has gone to another column.
Marking the schema at each rename was rejected, since renaming a schema would need a mark on each of its tables, whose owners may be others.

The test also added a column and filled it while an insert was open, whose row then had no value in it. That is unchanged: the row is just what the same insert gives a moment later.

**Test.** Its cases in `tests/bugs/writes/late_writers.py`. A case of U-1 required such a write to commit across a swap. It now requires `40001` and no row, and a commit across harmless DDL.

**Cost.** Each commit has one premise for each table, unless it assumes the whole catalog. A write that is open across a rename gets `40001`, where it used to commit.
