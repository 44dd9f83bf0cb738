# The history of queries, and cancelling from another node

**The problem.** Nobody could find yesterday's slowest query, or end another session's. The benchmark runs over 20,000 statements a second, and may lose 2% to this.

## Where the history is kept

It is a table of the catalog, called `silt.query_history`, which each query node writes through the typed API. Files on each node would go with the node, and objects
of its own kind would need their own reader and collector. The first node with something to record creates it, so an unused cluster has none.

A role's rows are chosen by a filter under the barrier of `security_barrier` views. Without that, `WHERE query::int = 1` could quote another's statement in its error.

## What is recorded

| option | verdict |
|---|---|
| One ordinary statement a second | No. A health check would keep a cluster checkpointing for ever. |
| One in a thousand, with its weight | Chosen. That is 20 rows a second in the benchmark. |
| Write as soon as the buffer fills | Only for an audit. In an overload every statement is slow or fails, and recording them all would add to it. |
| One bound on the rows | No. A night of errors would push out who dropped a table. Each reason has its own bound, and its own share of the buffer. |

A batch is written 15 seconds after its first statement. So a cluster goes on writing for that long after its last DDL, and then checkpoints once more. The tests of
`crates/silt/tests/cluster` and `tests/bugs` count objects, tablets and log entries exactly, so their nodes get `SILT_NO_QUERY_HISTORY`. The other suites have it on.

## Cancelling

The obvious design is a volatile function. It was not built, for two reasons. DataFusion computes a select list below its `ORDER BY` and `LIMIT`, so
`SELECT pg_terminate_backend(pid) … ORDER BY xact_start LIMIT 1` would end every session. And a function cannot wait for another node without keeping a thread.
So the session replaces each call by its argument, runs that query to its end, and signals what the result names. The price is that a call in a `WHERE` or a subquery is refused.

A session's number is random, and does not name its node. So a signal first asks every node. In the rare case that two have the number, it is refused.
