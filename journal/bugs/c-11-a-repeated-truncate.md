# C-11: A second `TRUNCATE` ends the undo of the first

**How it showed.** A review of the documents, by a model, found it. After a retried `TRUNCATE`, `BEFORE TRUNCATE` succeeded and gave no rows.

**Cause.** Only the last truncation of a table is kept, and the log did not know that it was of an empty table.

**Fix.** The state machine remembers the tables that have not been written since they were truncated. Truncating one again keeps the earlier rows. Keeping every truncation until a checkpoint had shown which were empty would have uploaded each load of a staging table.

**Test.** The cases of C-11.

**Cost.** A look-up in a small map for each batch of a commit, which was not measured.

**Not changed.** Any write between the two truncations makes the second count, even one that leaves the table empty.
