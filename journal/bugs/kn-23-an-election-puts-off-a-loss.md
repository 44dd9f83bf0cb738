# KN-23: A change of leader puts off the loss of a delta node

**It is not fixed yet.**

**Who found it.** An independent test of the operator's tools, by a model, at `89f9c351`.

**How it shows.** The leader was restarted 50 s after a delta node was lost. That node kept its tablets for 112 s, where 60 are usual, and checkpoints waited for it.

**Cause,** as read. The wait is kept in the scheduler's memory, so each leader begins it again.

**Case.** `leaving_nodes.a_change_of_leader_does_not_put_off_the_loss_of_a_delta_node`, which is expected to fail.
