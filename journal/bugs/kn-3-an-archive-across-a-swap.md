# KN-3: A block might empty another table than the one that it archived (not a bug)

**How it showed.** An independent test, by a model, left it as a lead: `INSERT INTO archive SELECT … FROM t`, then another's swap of `t`, and then `DELETE FROM t`.

**Why it cannot happen.** Every table that a statement reads is noted under its name (`crates/txn/src/written_names.rs`). A later write under that name fails if the name has come to mean another table, as since [A-502](a-502-a-name-that-moves-on.md).

**Test.** `a_block_does_not_empty_another_table_than_it_archived` in `tests/bugs/writes/raced_rows.py`, at both isolation levels. It held before the other changes to the commit too.
