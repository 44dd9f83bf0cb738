# F-73: Two paused query nodes hold up the queries of the others for ever

**How it showed.** An independent review of [F-55](f-55-a-paused-reader-holds-up-the-others.md) paused two of three query nodes during cold scans of the delta. A scan on the third had not ended six minutes later.
The delta nodes still had their connections to the paused nodes, with megabytes unsent.

**Cause.** A reply keeps its memory until its connection is closed, and that was left to HTTP/2's pings. But after an unanswered ping the library first writes a `GOAWAY`, which waits behind the unsent bytes.
The kernel of a paused process goes on answering, so TCP never gave up either. Since [F-39](f-39-replies-fill-a-delta-node.md), two such connections could keep all of a delta node's memory for replies.

**Fix.** On Linux, every node's RPC port has a `TCP_USER_TIMEOUT` of six seconds, after which a caller also gives up on a silent server. The kernel then closes a connection that takes no bytes.

**Test.** `a_reply_is_given_up_if_its_caller_stops_reading`, in `crates/host/tests/calls.rs`.

**Cost.** A node that is paused or cut off for six seconds with bytes on their way to it must connect again, and its calls on that connection are retried or fail with `40001`.
