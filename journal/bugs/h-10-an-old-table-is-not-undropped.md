# H-10: A table with a name from before its limit cannot be undropped

**How it showed.** An independent test of the operator's tools, by a model, found it. `UNDROP` and `CLONE` gave `54000` for a table of data version 11.

**Cause.** Both create a table under today's limits.

**Fix.** Their `CreateTable` says that the definition is from the past. A clone's new name is still checked.

**Test.** The cases of H-10.

**Cost.** A field in the log's entries.
