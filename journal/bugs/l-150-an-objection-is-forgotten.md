# L-150: A new leader forgets that a node has another store

**How it showed.** An independent review of [L-130](l-130-a-copy-still-wins.md) led every endpoint but one to a copy, and then cut that node off from the original. Rows were folded into the copy after a change of leader.
So they were as soon as the node stopped, if it had been silent for a minute.

**Cause.** Each node kept the objections that it had heard in its memory, and counted the minute from the last of them.

**Fix.** The leader [keeps](../../crates/fence/src/witness.rs) in the catalog each objection that is repeated after three seconds, with its own name, since either side may have the original. No job, bulk load, checkpoint or mark gets by unless all of those nodes see
its objects. The next leader takes them over. A node is struck off when it agrees with the leader, or has been down for a minute.

**What no fix can do.** A node that falls silent within seconds of the move has said nothing that a shared folder which is slow to show new files would not. It holds the others up for a minute at most.

**Tests.** The cases of L-150.

**Cost.** The catalog has a new field, and the log a new command (data version 15). A restart of the log nodes no longer ends the wait, and a change of leader begins the minute again.
