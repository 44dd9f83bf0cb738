# A-763: The editor says "Rolled back" of what took effect

**How it showed.** An independent test of the console, by a model, was told that `ALTER SYSTEM` and an export were rolled back, and was not told that a `DELETE` after a `COPY … TO STDOUT` might have committed.

**Cause.** Each statement got the fate of its transaction, of which these are no part. At a `COPY … TO STDOUT` the client library gives up, while the server goes on.

**Fix.** `ALTER SYSTEM`, `CHECKPOINT` and exports are called done. An export has the same tag as a load, so the server now warns with `25001` where a rollback could follow, which also tells other clients. When the console loses its session, it says that the statements without a result may have been committed. It still cannot show their results.

PostgreSQL refuses `ALTER SYSTEM` in a string of several statements. The release accepts it, so a refusal would break programs; it gets the same warning.

**Test.** `LastingEffects` and `test_the_editor_says_that_a_script_may_have_gone_on_after_a_copy_to_stdout` in `tests/watching/test_console.py`, in Chromium.

**Cost.** A new warning.
