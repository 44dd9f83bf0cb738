# T-3: Writes that spill to a hung disk stop their node's other statements

**How it showed.** An independent test under stress, by a model, sent ten large inserts to a node whose disk hung. A look-up by key then hung too.

**Cause.** Write sets spilled on the small pool that also decodes files, and each call kept its thread.

**Fix.** [Those calls](../../crates/host/src/spill_calls.rs) have eight threads of their own, and fail with `40001` once any has taken 30 s. That covers creating, reading and closing the file, and the copies of key indexes that a bulk load writes.

**Test.** The cases of T-3, and `calls_fail_while_one_hangs_and_work_again_once_it_returns`.

**Cost.** A large write fails if its disk, or its whole node, stands still for 30 s during such a call.
