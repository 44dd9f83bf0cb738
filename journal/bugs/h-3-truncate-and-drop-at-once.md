# H-3: After `TRUNCATE` and `DROP` in one commit, `UNDROP` gives an earlier table

**How it showed.** An independent test of the operator's tools, by a model, found it. `UNDROP` brought back an earlier table of that name, or none.

**Cause.** The drop took the truncation's new tablets for a scratch table's, and kept nothing. It also removed the truncated rows, as every drop did.

**Fix.** A commit follows such edits with others that say what is kept. The rows from before the commit become the dropped table. A truncation by an earlier commit now outlasts the drop, and can be undone after `UNDROP`. Changing `Catalog::apply` would have been shorter, but an old entry that adopts a dropped table would then be refused when the log is read again.

**Test.** The cases of H-3.

**Cost.** A flag in each commit. A truncated table's rows stay in the bucket for `history.retention` even if it is then dropped.
