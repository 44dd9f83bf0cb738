# K-11: A delta node that runs out of descriptors never recovers

**Who found it.** The directed review of `d69194e`.

**How it showed.** With a limit of 256 open files and 384 tablets, `CHECKPOINT` and nearly every read timed out.

**Cause.** The node kept `delta.max_open_indexes` open whatever its limit was, and retried a download for ever without closing any.

**Fix.** When opening an index finds no descriptor, the node closes all of them, and from then on keeps half as many as it had open.

**Test.** The case `a_delta_node_that_runs_out_of_descriptors_closes_indexes`.

**Cost.** Until it restarts, such a node opens indexes again more often.
