# Pools

All roles shared all query nodes. Beside 32 heavy connections, small tiles' p99 went from 128 ms to 572, although [those were demoted](who-gives-way.md).
A lower priority does nothing about memory or the cache.

## Decisions

| question | answer | why not otherwise |
|---|---|---|
| Where do rosters and heat live? | Each pool has its own in the catalog. The default pool keeps the two old fields. | One list of groups, each marked with its pool, would share a version, so one pool's change would wake every other's nodes. Moving the old fields would need a conversion of stored catalogs. |
| How is a pool made? | A node names it. | DDL would be a second place to keep in step with the machines. |
| What is left of one with no nodes? | Its heat, for the 16 that were queried last. | A pool that runs only at night would otherwise start cold each time. With no bound, a pool for each job would fill the catalog. |
| May pools lend to each other? | No. | A cold batch pool would take the dashboards' cores and links, which is what pools are to prevent. The price is that it loads from the store. |
| Where do sources run? | In the default pool, or anywhere if that has no node up. | In any pool, each scaling of a batch pool would interrupt some. |
| Which ports do local nodes get? | Those of query nodes 230 and downwards, kept in `cluster.json`. | Numbering them after the default pool's would move them whenever that was scaled. |

**Rollups are not yet by pool.** Each pool chooses homes among its own nodes, so each keeps every rollup, used or not. That costs a batch pool the upkeep of the dashboards' views.

## Results

Tests show that no task leaves its pool, and that a pool loads only its own clients' columns. The `pools` run of `tests/stress/small_fleet.py` compares a pool's p99 with and without another being saturated. In one run of six alternating periods of each, on a busy machine, the p50 and the p99 were 80 and 301 ms alone, and 84 and 255 ms beside the saturated pool.

## Within one pool, `hogs` still fails

With 8 million orders and four query nodes of 1 GiB on nine cores of a busy machine, small tiles' p50 and p99 went from 26 and 115 ms to 84 and 660 beside the role of 32 connections.
Our guess was that the demoted threads still took too much of the cores, since a node rests them only for its own queries. So we gave them Linux's idle class from outside, with `chrt`.
The figures then went from 28 and 183 to 72 and 1,075. Each is one run, of a build from before pools. So priority is probably not the cause, and we built nothing on it. With larger nodes, [the trouble is the first seconds](who-gives-way.md#the-first-seconds-of-a-crowd).
