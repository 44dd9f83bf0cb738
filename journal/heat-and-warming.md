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
