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

A batch is written 15 seconds after its first statement. So a cluster goes on writing for that long after its last DDL, and then checkpoints once more. At first all the tests of
`crates/silt/tests/cluster` and `tests/bugs` had it off for that reason, so no fault that they deal ever met it. Now only those do that count tablets or objects exactly, copy
a cluster that must be idle, or search the bucket for a text that their own statements quote.

## What it costs

One client sent strings of a thousand `BEGIN`s and `ROLLBACK`s, which are the cheapest statements. This is the query node's CPU for each, in three alternating runs on a very busy machine.
The first build has no assertions and the others do, so the difference is an upper bound.

| | µs |
|---|---|
| Before sessions were tracked | 0.29, 0.29, 0.27 |
| Tracked, with no history | 0.44, 0.48, 0.47 |
| The default sample | 0.44, 0.49, 0.49 |
| An audit, which wrote each second and dropped none of 300,000 | 5.0, 4.6, 4.8 |

At 20,000 statements a second, the default thus takes 0.004 cores. The bad case is an overload. In one starved run of the benchmark, with 2 million orders and 72,000 changes a second,
29,000 statements were slow and all were recorded. The crate's own functions had 35 of 9,794 samples of the query nodes' CPU, which leaves out the commits of the batches.
The headline itself has not been timed with and without the history.

## What a review by a model found

The first version showed a statement to its `SET ROLE` as well as to its login, so members of one group saw each other. Now only the login counts, as in PostgreSQL.
It also stored a bucket's key whole, from a refused `COPY … CREDENTIALS`.

## Cancelling

The obvious design is a volatile function. It was not built, for two reasons. DataFusion computes a select list below its `ORDER BY` and `LIMIT`, so
`SELECT pg_terminate_backend(pid) … ORDER BY xact_start LIMIT 1` would end every session. And a function cannot wait for another node without keeping a thread.
So the session replaces each call by its argument, runs that query to its end, and signals what the result names. The price is that a call in a `WHERE` or a subquery is refused.

A session's number is random, and does not name its node. So a signal first asks every node. In the rare case that two have the number, it is refused.
