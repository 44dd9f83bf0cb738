# A-51: The autoscaler shrinks while it knows nothing of a node's queue

**How it showed.** It was found by reading. With one of three query nodes silent, the autoscaler removed one of the two that answered.

**Cause.** The mean left out the nodes that did not answer within two seconds, which may be the busiest.

**Fix.** While a node runs but does not answer, a low mean counts as unknown. A high one still adds nodes, and a node that is not running is still left out.

**Test.** The case of A-51.

**Cost.** A node that stays paused keeps the cluster from shrinking.
