# W-61: The autoscaler removes the last query node that serves

**How it showed.** With `--autoscale 1..4` and `query-1` killed, a calm period took away the three nodes that were left. Nothing answered SQL, and with no node to report a queue, none was ever added again.

**Cause.** Nodes go from the top down to `MIN`, and the count included those that were not running.

**Fix.** It shrinks no further than the first node that is up, and not at all while none is.

**Test.** `elastic::the_autoscaler_keeps_the_last_node_that_serves`.

**Cost.** One more request to each query node every second.
