# Not waiting for a slow node

Nearly every tile waits for nearly every node of its group, so one slow node slowed them all. A worker was given up only
after 1.25 s without a heartbeat, and then the whole query ran again. The goal: with one node stopped for 0.9 s in every
3, or ten times slower, or killed, the dashboards' p99 stays within twice its usual value plus 100 ms.
[The design](../docs/architecture/distribution.md#when-a-worker-is-late) says what was built. This page says why.

All figures are from one VM of 8 cores that ran nothing else, with 5 query nodes in one group, the optimised dev profile,
and this command. A fault lasts 15 s and meets about 90 dashboards, so each p99 is simply the worst of them.

```
silt bench --orders 10000000 --rate 8000 --sources 16 --tables 20 --dashboards 6 --run slow-node \
    --warm-up 15 --measure 68 --check-one-in 5 --session-setting silt.hedge=auto
```

## Whole assignments, or pieces

**Hedging the whole** runs a late assignment again, divided among its standby's nodes. **Stealing pieces** cuts every
assignment in that way from the start, so that only the unfinished pieces are run again. The commit "Try stealing pieces
of a late assignment, beside hedging the whole of it" has both, and "Hedge whole assignments only, because cutting each
into pieces nearly triples the tasks of every query" removed the second. One run of each, with different seeds, before
second holders loaded their blocks in advance. Waits are the dashboards' p50 and p99, in ms.

| | undisturbed | stopped | ten times slower | killed | tasks | CPU of a dashboard, ms |
|---|---|---|---|---|---|---|
| no hedging | 53, 360 | 87, 910 | 149, 668 | 49, 890 | 12,962 | 164 |
| whole | 65, 239 | 73, 617 | 86, 223 | 41, 181 | 13,706 | 184 |
| pieces | 75, 285 | 64, 471 | 57, 196 | 47, 211 | 37,340 | 189 |

One run cannot tell the two apart by their waits. Pieces have little to save: a stopped node has finished none of them,
and a whole hedge is already spread over several nodes. But they multiply the tasks of every query, faults or none, and in
a group of 24 by far more than here. So we kept the whole.

The 617 ms missed the goal, which allowed 577. The worst wait of both runs came within 3 s of the first stop, and no later
one passed 240 ms. We took that to be the second holders reading their blocks from the store for the first time.

Once they loaded them in advance, two more runs passed, and the first stop no longer stood out:

| | undisturbed | stopped | ten times slower | killed |
|---|---|---|---|---|
| as above | 77, 379 | 63, 713 | 76, 203 | 58, 227 |
| `silt.distribute=shuffle`, 2 dashboards a second | 250, 595 | 284, 522 | 265, 705 | 186, 499 |

The first pass owes something to luck. The 713 ms was one tile of a few rows, and was allowed only because the undisturbed part
had a bad wait too. No tile of another kind took over 379 ms. Such tiles took up to 474 ms with no fault in the first run,
so it may have been a slow read of the store, but we did not trace it. Looking for a cause, we found a real gap by reading:
a reply that was sent before a pause, and read during it, hid the rest of that pause from the failure detector. It is
fixed, and has a unit test.

## What the budget counts

The usual advice is to hedge at most a few percent of requests. But one stopped node in five touches nearly every query,
and has a fifth of the rows. Such a budget would be gone in a few queries.

What must be bounded is work that is done twice, and a stopped node is doing none. So the coordinator first finds out
which kind of lateness it has, with a probe that a busy node answers at once. Hedges against silence are free. They are
also few, because later queries leave the node out: the run above had 48 of them. Only guesses against a node that does
answer are paid for, in rows rather than in calls, because the late assignments tend to be the large ones.

Free hedges could still feed an overload, if a saturated fleet looked silent. Three things stand against that. A probe's
patience is four of the other workers' round trips. A standby that is itself silent is not used. And at most one worker in
eight is avoided.

The same fleet, saturated and with no fault (`--query-nodes 5 --at-once 16 --warm-up 8 --measure 20 --seed 77123` in place
of the side run), in two alternating rounds, with a budget of 5%:

| | dashboards a second | hedges against late nodes | against slow ones | against silent ones |
|---|---|---|---|---|
| no hedging | 42.4, 42.9 | | | |
| whole | 38.6, 40.6 | 1,255, 1,311 | 145, 234 | none |
| pieces | 27.4, 24.9 | 4,248, 3,697 | 1,810, 1,683 | none |

No busy node was taken for a stopped one, and pieces lose clearly. **But we had guessed that 5% would go unnoticed,** and it
cost 5 to 9% of the throughput, since a saturated fleet spends the whole budget. The run with faults had hedged only 67 of
13,706 tasks for lateness, so we lowered the budget to 2%. No figure on this page was measured again after that.

## Smaller choices

| question | choice | why |
|---|---|---|
| What is late? | Much slower than the same query's other assignments | A history of waits would need a key for each shape of query, and would make everything late in a burst. |
| When does a hedge of several pieces own the assignment? | Once every piece has a page | If the first page were enough, the primary would be cancelled while another piece could still decline. |
| How does a slow node get work again? | By a real query, twice a second, which is hedged as soon as the node is behind | A probe does not show how fast a node scans, and another node's assignment would find it cold. |
| When is a shuffle run again? | After a silence of a quarter of its age | A pause of 50 ms must not repeat a query that has run for minutes. |
| Does the second attempt wait for admission? | No | The permits would be held by the queries that are waiting for the same node. |

## Checking that no row is doubled

The rule of ownership is one small type, which serves both assignments and whole attempts. Its test runs three runners
through every order of entering, delivering and failing, and is itself shown to catch three planted mistakes.

`SET silt.hedge = always` hedges everything, and delays each side at random so that either may win. We planted two bugs in
the real code:

| planted bug | the `.slt` files | long results, with pauses and kills |
|---|---|---|
| The first batch comes from the winner, and the rest from the loser. | caught | caught: 34,615 rows for 27,692 |
| An attempt sends its rows although its claim was refused. | caught | not caught |

With everything hedged, 2,080 random queries were compared with PostgreSQL. One differed, and it differs on one node too:
query 543 of seed 9101, a correlated subquery with `LIMIT 1` that is matched through a cast.

## Not settled

- A node that answers probes but computes slowly is noticed only by gathers. A load of nothing but shuffles would wait for
  it. The benchmark slows its victim by stopping it for 90 ms in every 100, which probes do see.
- A hedge's pieces are not hedged in turn. If a piece's node stops as well, the query waits for either, or for 1.25 s.
- Both sides count against the query's memory, so a hedge can make a query that is near its limit spill or fail.
- No test makes a cold node decline a hedge. The run above counted 49 that did.
