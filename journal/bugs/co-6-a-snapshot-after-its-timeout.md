# CO-6: Statements about snapshots take effect after `57014`

**Found by** an independent test, by a model.

**How it showed.** A `DROP SNAPSHOT` that timed out had dropped the snapshot. `ALTER SNAPSHOT` had changed it, and `CREATE SNAPSHOT` had made it.

**Cause.** Only a transaction's commit said that it was in flight. These statements propose by themselves, and were dropped half way. The guard that withdraws a name ran after the error had been sent, and could be too late.

**Fix.** Every step that takes effect outside a commit runs under [`EffectInFlight`](../../crates/txn/src/in_flight.rs), so the session waits for it. A search of all proposers found two more: the commit that begins a `FILL`, and the second setting of `ALTER SYSTEM RESET ALL`.
Once such a step has succeeded, a later cancel or refusal of that statement is reported as `40003`.

`CREATE SNAPSHOT` waits for a checkpoint, which may take minutes, so it must stay cancellable. It is told of the cancel, withdraws its name, and answers only then. If the checkpoint came first, it succeeds. If the bucket then does not name the checkpoint within 3 s, or the log cannot be reached, it gets `40003`.

**Tests.** Its cases in `tests/bugs/log/interrupted_proposals.py`. `FILL` and `RESET ALL` have no case of their own.

**Cost.** A cancel of these statements waits for one or two entries of the log. A cancelled `FILL` gets `40003`, where it got `57014` and went on.
