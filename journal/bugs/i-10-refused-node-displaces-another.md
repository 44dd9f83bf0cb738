# I-10: A log node that is refused for its store has already displaced the running one

**Found by** a review of the documents and the code, by a model, which then reproduced it.

**How it showed.** A replacement with a wrong `--store` exited, and so did the node whose name it had claimed.

**Cause.** The claim and the check of the store ran side by side.

**Fix.** A new disk claims another address's name only after the check. The check needs the store and a leader, so it waits 30 s at most, and 2 s if the old node does not answer.

**Tests.** The cases of I-10 in `tests/bugs`.

**Cost.** Those seconds, when a log node is replaced while the store or the leader is away.
