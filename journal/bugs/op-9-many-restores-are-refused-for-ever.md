# OP-9: The 1,025th restore of a transaction gets a retryable error for ever

**How it showed.** An independent test, by a model, put back 1,025 tables in one transaction, on an idle cluster. It got `53000`, "too many loads are running".

**Cause.** A copy is an open load until its transaction commits, and the log allowed 1,024 loads.

**Fix.** Copies are counted apart, up to 4,096. Each says how many its transaction holds already, so the log can tell a transaction that will never fit (`54000`) from one that must wait for others (`53000`). A copy in an older entry does not say, and is decided as before.

**Cost.** One more field in a log entry, under data version 18.

**Test.** `large_undos.more_tables_are_restored_together_than_loads_may_run`.
