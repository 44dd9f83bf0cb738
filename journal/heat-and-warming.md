# A heat map, and where a new node gets its rows

## The problem

Warming used to know only which columns a node had scanned in the last five minutes, and a new node learnt that by asking
three peers. [On 200 VMs](two-hundred-nodes.md), fifty nodes were up in under a second because no peer was left to tell them
what to load. By reading the code, a morning after a quiet night would have warmed nothing, joined tables were never loaded,
and a dashboard of the last week made a node fetch all of history.

## Where the heat is kept

These were weighed, and only the last was built.

| place | against it |
|---|---|
| On the query nodes, passed among peers | It is lost when they are all replaced, which is the case that failed. |
| An object in the store | Objects are written once, so it needs a name in the catalog and garbage collection anyway. A fleet that only reads would upload. |
| **The catalog** | Each addition is a log entry that every node applies. |

The cost of the last is bounded without any coordination: a node publishes only when the map has been still for a while,
and all nodes see when it changes.

A window is kept as a distance from the table's newest value. A distance from the wall clock would be wrong for a table that
is loaded late, and for a sort key that is not a time. A count of the newest rows would need every file's footer to be
turned into a value, since each fold's file reaches far back into history. Cooling by the clock alone would forget most
over a weekend, just before the map is needed, so heat is halved only when more is added.

## Throttling fed itself

A process had one limit on its requests in flight. Any throttling halved it, down to 4, and only sixteen successes raised it by
one. So a node that was throttled while it warmed met its first cold query, however much later, with 4 requests. Now the
limit also doubles for each second without throttling, and only a query's own refusal lowers the limit for queries.

That was not enough, because a limit on concurrency cannot go low enough. One request in flight is twenty a second, and a
refusal comes back at once. So loaders are also paced by rate. This is a minute on a simulated clock, with 40 loaders of 16
requests each and one node that reads for queries
(`cargo test --workspace --test store paced_loaders -- --nocapture`):

| the store allows | loaders | its allowance used | the queries' reads refused |
|---|---|---|---|
| 160 a second | limited in concurrency | 100% | 84% |
| | **paced** | 100% | **3%** |
| 1,100 a second, which is 5,500 among 200 | limited in concurrency | 100% | 2% |
| | **paced** | 93% | 1% |

Pacing costs 7% of the rate where it is not needed, and is decisive where it is.

## From the store, or from peers

Both are built, and settings choose between them: `engine.warming.peer_lanes=0` reads only from the store, and
`engine.warming.store_lanes=0` goes to the store only for what the peers keep refusing. Each row is one run, with its own seed, on an
otherwise idle VM of 8 cores, in a development build. Forty nodes join four, and the store allows 50 reads a second.

```
silt bench --orders 10000000 --rate 8000 --sources 16 --tables 20 --dashboards 4 --run rescale --measure 30 -- --set …
```

| source | all 44 serve after | loaded, for each byte held | worst dashboard before | and while growing |
|---|---|---|---|---|
| the store | 77 s | 1.02 | 174 ms | 1,919 ms |
| peers | 11 s | 1.00 | 238 ms | 2,577 ms |
| **both** | 23 s | 1.03 | 137 ms | 4,388 ms |
| **both,** with another seed | 21 s | 1.02 | 176 ms | 5,540 ms |
| both, without huge pages | 22 s | 1.02 | 166 ms | 854 ms |

We kept both. The store alone is bound by its requests: every holder needs each file's footer, and a block's hot columns lie in
two ranges. Peers alone cannot be enough on real machines, by arithmetic: 50 joiners of 1 GB each would take over a minute of the
whole links of eight nodes that are also serving. Lanes that take work from one queue need no estimate of which is faster.

We had expected both together to beat either, but peers alone were twice as fast. A share here is only about 22 MB, so the four runs
that a node's store lanes take first are a large part of it, and the load then waits for the throttled store. So the last runs are now
asked of the peers as well. A test shows that nodes can then join while the store is away, but its effect on these times was not measured.

**None of these runs met the target** of twice the usual wait plus 100 ms. Our first guess was that lending slowed the four
peers, since the store alone left the dashboards undisturbed until the new nodes began to serve. But the machine is shared by
all 44 nodes, and about half of the joiners' CPU in their first work was the kernel's. With the allocator's huge pages turned off
(`MIMALLOC_ALLOW_THP=0`), the query nodes' peak memory fell from 20.6 to 13.1 GiB. The worst dashboard then came in the five seconds
in which the forty processes started. For the next fifteen seconds of loading, the median was 120 ms and the worst 326 ms.

Since those runs, nodes with little memory do without huge pages, and a loader's decoding and lending give way to queries.
The table was not measured again with those changes.

## What else was found

- **One damaged file kept every new node from serving** for two minutes, because the loader tried it again until its deadline.
  It now passes over a part that is corrupt.
- **A swap stopped waiting for a paused reader after six seconds,** whatever `fold.warm_timeout` said, because the connection's
  keep-alive ended the call. A test of an outage caught it on a busy machine. The runner now asks again until the deadline.

A disk cache of Parquet was later built and [compared with the present one of vectors](disk-cache-form.md), which we kept.
