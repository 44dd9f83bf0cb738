# A session that nothing can hurt

## Our own framing

pgwire was the planned library. Its decoders trust counts and lengths (`Bind` calls `split_to` with a length from the
client), so a short message panics. We also wanted to take `CopyData` of any size in pieces, and to choose when to
flush. That left little of it to use, and the framing is about 600 lines. No comparison of speed was made.

## The cost of a small transaction

The session reads a statement's first words itself, and keeps `silt.source` and `silt.sequence` out of the general
settings. With `pgbench -c 800 -j 4 -R 5000 -T 10`, each transaction being `BEGIN`, two `SET LOCAL`s, a one-row
`INSERT` and `COMMIT` in five round trips, the query node used 8.0 CPU-seconds (3.5 in the kernel) for 48,150
transactions. That is 0.8 of a core at 25,000 statements a second, with the gateway, the log client and connecting
included. It was a release build on a busy machine (load 47 on 32 cores), run once.

Queries cost more than we guessed. On the same node, from one connection, `SELECT 1` took 0.7 ms of CPU, and a look-up
by key 2.3 ms. Neither has been profiled.

## Inputs that stall or kill a node

We expected stack overflows from long chains such as `1 + 1 + …`, and bounded the depth from the tokens. We did not
expect time. The parser backtracks: `SELECT` and sixty `CAST(`s never returned, and `statement_timeout` only freed the
client, not the thread. So did `f(`, `ARRAY[`, `position(` and `NOT (`. A limit on nesting cannot fix this, since even
2^25 steps are too many, so the parser now has a budget of steps (`planner/grammar.rs`).

## Spilling

The first rule let any operator that can spill grow to half of its query's limit. A sort of ten million rows under a
47 MiB limit then failed while it was trying to spill. We first blamed the merging of spilled files, and capped their
number; it failed in the same way. The merge that fails is the one in memory, before the spill, which holds the sort
keys again in row form. Sorts now spill at a quarter.

Small queries have their own threads and the last eighth of the memory. That is reasoning, not measurement: the tests
show that they are answered beside an endless query, but not how quickly.
