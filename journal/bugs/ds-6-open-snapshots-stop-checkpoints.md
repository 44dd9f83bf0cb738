# DS-6: Open `REPEATABLE READ` transactions stop checkpoints

**It is not fixed yet.**

**Who found it.** An independent test of the design at its limits, by a model, at `89f9c351`.

**How it shows.** With 400 idle transactions of a role that may only read, `CREATE SNAPSHOT` had not ended after two minutes.

**Cause,** as read. Each pin gets a whole manifest, one after another, before the checkpoint may finish (`fold/src/scheduler/checkpoints.rs`).

**Case.** `shared_barriers.open_snapshots_do_not_stop_checkpoints`, which is expected to fail.
