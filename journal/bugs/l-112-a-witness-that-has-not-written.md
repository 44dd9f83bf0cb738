# L-112: A leader that moves to a copy leaves behind delta nodes that have yet to write

**How it showed.** An independent review of [L-78](l-78-an-endpoint-that-moves.md) restarted the delta nodes of an idle cluster, and then switched the log nodes' endpoint to a fresh copy. Both delta nodes stopped,
and afterwards every node refused the original as an old copy.

**Cause.** A witness that missed the leader's mark was believed only if it had written to the store since its start.

**Fix.** It is also believed if it has seen the line move since its start, since a leader has then had its store. A node that was started on a plain copy has not, so it still holds up nobody.

**Test.** The case of L-112.

**Cost.** A new field in the reply to `fold.look_for`. If all such delta nodes come to have a copy, the leader now warns and waits, as it does for those that have written. They used to stop.

**What was left.** A leader that had moved still went on while every delta node was down or silent, or had restarted since the move. That was [L-113](l-113-a-move-with-no-witness.md).
