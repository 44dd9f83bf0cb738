# CO-5: A terminated session gets `57P01` for a write that commits

**Found by** an independent test, by a model: three of 73 terminations under load.

**How it showed.** `57P01` says that nothing was written, so a client that trusted it applied `n = n + 1` twice.

**Cause.** A termination dropped the session's work, and never asked whether a proposal had been sent.

**Fix.** The session keeps the present statement's [`EffectInFlight`](../../crates/txn/src/in_flight.rs) until all of its answer has been given. If that may have written, the connection is closed with a warning and no error.
`40003` would have promised that the commit cannot come later. Waiting for the outcome would have let a log with no leader hold a termination up for 15 s. Lone writes, `COMMIT`, the commit of a pipeline, `ALTER SYSTEM` and the statements of [CO-6](co-6-a-snapshot-after-its-timeout.md) all go this way.

**Test.** Its case in `tests/bugs/log/interrupted_proposals.py`.

**Cost.** None that is known.
