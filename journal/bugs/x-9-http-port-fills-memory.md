# X-9: Anyone who reaches the HTTP port can kill the node

**Who found it.** The directed review of `d69194e`.

**How it showed.** About 3,000 unfinished requests of 400 kB took a node past 1 GiB.

**Cause.** `axum::serve` bounds neither the connections nor their time.

**Fix.** A connection gets one request of at most 16 KiB, and 30 seconds. A node keeps 64, and closes the oldest to admit another.
Making the newest wait was rejected, because a stranger could then fail the node's liveness probe with 64 idle sockets.

**Test.** `strangers::the_http_port_keeps_few_unfinished_requests_and_still_answers`.

**Cost.** The port has no keep-alive and no HTTP/2.
