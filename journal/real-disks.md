# Bad disks and outages, on real processes

The simulations had already passed most of these faults. We ran them again on real processes and files
(`crates/silt/tests/cluster/{log_disks,local_files,objects,outages}.rs`), and closed three known gaps. The machine was
busy for every figure here, with a load of 40 to 230 on 32 cores.

A full disk is a 32 MB tmpfs in a private mount namespace. That found what a simulated disk could not: the node's own
`node.log` is on it too. `tracing` reports a failed write with `eprintln`, which panics, so the first warning ended
the node. Syncs fail or hang through a preloaded library of twenty lines, which needs no privileges.

## A leader whose disk stalls

It commits only what it has synced itself, yet its heartbeats go on, so nobody else is elected.

| option | why not |
|---|---|
| Exit after a slow sync | Nothing restarts a node, so one hiccup would cost a voter. |
| Step down after a fixed time | If all three disks are slow there would be no leader, in place of a slow one. |
| Fall silent once both followers have had, for a second, an entry that it lacks | Chosen. It acts only when another leader would do better. |

One `INSERT`, sent as the leader's syncs began to hang, took 2.95, 2.51, 2.58, 2.58 and 2.58 s.

The old leader must also learn that it is deposed, or its steward and the new one abort each other's jobs. We first
had it watch the vote that Raft saves. The test passed once and then failed: Raft had not saved one. Most likely it was
already waiting for the disk, in a purge. It now reads the term from the new leader's messages, before Raft sees them.

## Warm queries while the store is away

In the benchmark's `failure` run, dashboards waited out the outage. We blamed one thing: a job slept 1.5 s for readers
to warm its output, not at all if that was small, and then swapped regardless. So the swap now waits for their word,
and if that does not come, goes ahead only if the store still answers (`runner/handover.rs`).

That looked like the whole cure until we raised the write rate. The second cause, as we read the code: a small query of
a big table runs on few nodes, which read blocks that were warmed on others. We thought of warming small files on every
node, which multiplies reads by the fleet and still fails when a query moves. Instead a read that has waited 0.7 s also
asks the other nodes' caches (`reader/peers.rs`).

`silt bench --size quick --run failure --orders 3000000 --dashboards 1 --warm-up 10 --rate R`, on a development build:

| | R | kinds of tile, of 30, that ever took over 3 s |
|---|---|---|
| before | 3,000 | 14 |
| the swap waits | 3,000 | 2 |
| the swap waits | 20,000 | 13 |
| and reads borrow, two runs | 20,000 | 2 and 2 |

The two that remain are `one_order` and `small_table`. They pick any order and any of the small tables, so they can ask
for what no node has read. A dashboard that has one of them still waits. Both of the last runs missed rule 2 in one
period (p99 1.1 and 1.2 s), beside each other and the whole test suite.

## Rules that must agree

Chunk sizes decide positions, and were a setting of each delta node. They are now in the catalog, fixed at bootstrap.
One trap: a client that connected at LSN 0 ignored the catalog that it was sent, and would have kept the defaults.

## Can the tests fail?

We planted seven faults. Each test named here failed.

| planted | test |
|---|---|
| Recovery hears from one voter, not both | `nothing_is_answered_while…`: a write was acknowledged |
| Empty disks adopt the bucket's cluster | `three_empty_log_disks…` |
| The log ignores a failed write or sync | `…with_a_full_disk…`, `an_entry_whose_own_sync_fails…` |
| A stalled leader goes on leading | `a_leader_whose_disk_stalls…` |
| A replica takes its own rules | `a_replica_restarted_with_other_rules…`: a wrong answer |
| A swap waits for a replica whose disk is full | `full_disks_on_delta_and_query_nodes…` |
| A swap does not wait for readers | `a_file_that_a_reader_has_yet_to_fetch…` |

The ignored sync and the last fault got past the tests that we first wrote for them, so each gained a sharper one.
