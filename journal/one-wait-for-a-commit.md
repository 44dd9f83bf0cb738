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
