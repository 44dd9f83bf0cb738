# A-764: The history misses DDL that `EXECUTE` runs, and lists that of a skipped resend

**How it showed.** An independent test of the console, by a model, dropped a table by `EXECUTE` and found no record. A drop in a resend, which did nothing, was listed as a change, and so was a `COMMIT` that followed another transaction's DDL in one string.

**Cause.** The session asked whether the `EXECUTE` itself was DDL. A resend's commit succeeds like any other. The note that DDL had run was cleared only when the session became idle.

**Fix.** The statement that was run decides, and the note is cleared when its transaction ends. A numbered transaction with DDL asks the log, before its commit, whether its number is used.

The commit's own answer was not used, so that a proposal which is sent again after a lost reply can never hide a real change. So two sendings that commit at the same moment may both be listed, as a commit in doubt is.

**Test.** `tests/bugs/operations/recorded_ddl.py`.

**Cost.** One more call to the log for a numbered transaction that has DDL.
