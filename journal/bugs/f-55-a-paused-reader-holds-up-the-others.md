# F-55: One paused query node holds up the queries of all the others

**How it showed.** An independent review paused a query node during fifteen cold scans of the delta. On another query node, a query of a table of one row then took 20 s.
Before [F-39](f-39-replies-fill-a-delta-node.md) was fixed, it took 0.1 s.

**Cause.** That fix gave all callers one queue for the memory of unsent replies. The paused node's replies kept all of it until its connection timed out.

**Fix.** Each connection has a share of about half of the builders and half of the memory, and waits for its share first. A larger reply counts as one share.

**Test.** `delta.a_query_node_that_pauses_in_cold_scans_holds_up_no_other`, and `replies::tests`.

**Cost.** One caller's replies are built by half as many threads. Two replies may each be larger than half of the memory. Two callers that stop at once, each with its whole
share of the same node, still delay the others for up to 20 s ([O-135](o-135-two-paused-readers.md)). Until [F-73](f-73-a-full-socket-is-never-closed.md) they did so for as long as they stayed paused.
