# One wait for a commit

**The problem.** With the stream alone on a quiet machine, an acknowledgment took 15 ms at the median. `log.commit_delay` was 4 ms, and
[the other 11 had not been traced](acknowledgment.md#on-a-quiet-machine).

## The trace

The delay was paid three times. These are means in one run at full size, with dashboards, whose median was 16.1 ms. The rows marked (E) are estimated from the code.

| step | ms | why |
|---|---|---|
| The driver's timer | 1 (E) | Tokio rounds a deadline up to a millisecond, and then its sleep. |
| The snapshot | 3.5 (E) | Snapshots kept the delay's beat, which those timers stretch to 5 ms. |
| Parsing | 0.5 (E) | |
| Waiting for the proposal in flight | up to 4.1 | A snapshot woke its transactions together. The first left alone, and the others waited for its reply. |
| The call to the leader | 0.8 | |
| Consensus | 6.4 | The leader's own beat, the append before it, and a sync of 1.7. |

## What was changed

- **The delay is on the query node alone.** The leader starts at most two rounds in each delay, on average, so it adds nothing for two query nodes and half as much for a fleet.
- **Blind writes take no snapshot** on a busy node, if their client hears nothing before the commit. The log checks that there has been no DDL.
- **Up to four appends are in flight** to each follower.
- **The driver has its own timer.** That is a truer measurement, and no gain for users: comparisons with earlier builds must use one driver.

| not chosen | why |
|---|---|
| Leases on the catalog, for which DDL waits | No other read trusts a clock. |
| A premise for each table's name and schema | It would add 8.5 names to a transaction, for three nodes to decode and look up. |
| The leader's intake checks for DDL | It needs no stored field, but the leader decides no other outcome, and a deposed one would need an argument of its own. |

## On a quiet machine

These are release builds in three alternating rounds, with the stream alone, three million orders and 5 + 10 s. Each build had its own driver, so about a millisecond of the gain is the timer's.
"After" also has [bodies by column](a-million-changes.md#bytes). Other tenants of the host disturbed its second run.

| | p50 / p99, ms | cores: delta | log | query |
|---|---|---|---|---|
| before | 15 / 30, 17 / 30, 17 / 30 | 1.9, 2.2, 1.8 | 1.4, 1.6, 1.6 | 2.0, 2.2, 2.3 |
| after | 10 / 20, 19 / 40, 9 / 23 | 2.5, 3.2, 2.3 | 1.8, 2.0, 1.8 | 2.3, 2.9, 2.2 |

**The aims of 5 ms and three cores are both missed, and the stream now takes about 0.8 cores more.** We had expected a median of about 6 ms, and that the log nodes would save what the columns cost.
They do not, probably because they now have over twice as many rounds. With four query nodes the two delays should come to about 3.5 ms. The rest has not been traced on a quiet machine.

## Each change alone

These are one run each of the stream alone, with two million orders, on six cores of a machine whose load was over 40. Threads waited for a core twice as long as they ran, so the waits say little.

| | p50 / p99 in the last 5 s, ms | snapshots a second | the log's cores |
|---|---|---|---|
| before | 45 / 87 | | 1.3 |
| all the changes | 29 / 85 | 200 | 1.0 |
| but with snapshots | 44 / 91 | 3,200 | 1.4 |
| but with one append in flight | 18 / 50 | 170 | 1.3 |
| and two threads for each log node | 21 / 62 | 270 | 1.2 |
| and one | 19 / 80 | 590 | 1.0 |

- **Several appends in flight showed no gain on one machine.** They are for zones: in the simulation, with 20 ms each way between log nodes, four commits a millisecond apart each take one round trip.
- **One thread** was not kept, because a long entry would then hold up Raft's heartbeats.
- **Direct writes** were not built. Three processes that each overwrote and synced 64 KiB took 0.66 ms through the page cache, 0.51 directly, and 0.95 if they appended.
- **The stream's CPU has no peak.** The largest items are waking threads on the log nodes, and building columns on the delta nodes, at 0.2 cores each.
