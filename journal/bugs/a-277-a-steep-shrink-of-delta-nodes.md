# A-277: A steep shrink takes the delta nodes that stay past their memory

**How it showed.** An independent test of scaling, by a model, went from ten delta nodes of 1 GiB to two. Those peaked at about 1,300 MiB.

**Cause.** Placement limited the number of moves, and never asked whether their keys fit. Nothing was folded meanwhile, since no node was up.

**Fix.** [A node is given tablets](../../crates/fold/src/plan/key_room.rs) until their keys fill three quarters of its budget. That starts folds, which make room for the next wave.
A tablet counts for its most keys since the last checkpoint, since a rebuild replays from there. The same holds when nodes are lost.

**Not built.** Having the rebuild itself wait for room would keep its node from being up, and so from running the folds that make the room.

**Test.** The cases of A-277.

**Cost.** A shrink takes longer. After a loss, a tablet may have one replica for longer. With folding off, moves that do not fit wait until it is on. A node below half of its budget takes any one tablet, however large.
