# F-39: Replies to many query nodes take a delta node past its memory

**How it showed.** Eight cold query nodes each scanned 600 MB of unfolded rows, and were paused now and then. Delta nodes of 1 GiB reached 1,096 MiB.

**Cause.** Each reader bounded its own fetches, but nothing bounded their sum.

**Fix.** A few replies are built at a time, and each then takes room, out of half of `delta.job_memory_bytes`, until its last byte has gone to the socket.

**Test.** `delta.many_query_nodes_that_read_the_delta_at_once_keep_delta_nodes_within_their_memory`.

**Cost.** A node of 1 GiB builds three replies at once instead of sixteen. Readers that stop with all the room in flight delay the others' fetches until their connections time out,
which takes up to 20 s. One reader alone could do that, which led to [F-55](f-55-a-paused-reader-holds-up-the-others.md). The room is not set aside from the node's other budgets.
