# S-8, O-1: A large sorted query in stages deadlocks

**Who found it.** The directed review of `d69194e`.

**How it showed.** An `ORDER BY` over a window or a union of millions of rows never ended on two nodes, with every thread asleep.

**Cause.** datafusion-distributed sends all of a task's partitions over one stream, and stops reading it once 64 MiB are buffered. The
coordinator's merge wanted a partition whose next batch was behind those of the others.

**Fix.** Each partition is asked for by itself, and so has its own stream, buffer and window. A remote partition now holds up its siblings no more
than a local one does. Merging on the worker would have mended only this one consumer.

There is also a backstop. Workers say in their answers to heartbeats whether the query has advanced there, and what it is waiting for. A query whose
client is waiting, and which has read no block, made no batch and computed nothing on any node for `engine.stall_timeout`, fails with `40001` and
names those waits. The random simulation turns it off, so that a hang still fails its seed.

**Tests.** `hangs::a_merge_gets_the_partition_that_it_wants_however_much_the_others_have_to_send`,
`hangs::a_query_that_stalls_fails_and_one_that_is_slow_or_unread_does_not`, and those of `runtime/progress.rs`.

**Cost.** A shuffle opens a stream for each partition, where it opened one for each pair of tasks. That has not been timed. A heartbeat names
its query and has an answer, in protocol version 12. A query that waits for three minutes without reading one block fails, whatever the reason.
