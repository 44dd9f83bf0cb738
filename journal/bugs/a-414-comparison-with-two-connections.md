# A-414: With two connections, a comparison beside the follower never ends

**Found by** an independent test of the comparison of mirrors, by a model.

**How it showed.** `error` kept saying that it was comparing, with error 1226.

**Cause.** Each table's comparison begins with two connections, and the follower held a third.

**Fix.** The follower makes way, and the comparison goes on from that table.

**Test.** The cases of A-414 in `tests/bugs`.

**Cost.** New changes then wait for up to 20 seconds again.
