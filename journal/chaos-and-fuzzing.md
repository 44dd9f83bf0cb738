# Breaking it from outside, and feeding it rubbish

## `silt chaos`

The simulation runs the log, the delta and the fold, but not the gateway, DataFusion, real sockets or real processes.
Something had to check the promises through SQL, knowing nothing else.

**Cuts.** `silt up` puts every node on 127.0.0.1, where a firewall cannot tell who sent a packet. So each node gets a
network namespace and is started with `silt node`, which tests the many-machine way of running too. A cut points one
machine's neighbour entry for another at hardware that does not exist. That is silent and one-way, and needs only `ip`.
A blackhole route was the other candidate, but it gives the sender an error at once, which a real cut does not. The
whole run is inside its own process namespace, so nothing can outlive it.

**Checking.** A general linearizability search cannot cope with the whole history, so each promise has the cheapest
check that is still exact:

| clients | check |
|---|---|
| Six on one key, with seven kinds of statement; a new key every 128 calls | A search for a legal order |
| Six sequenced sources, each change depending on the last | Every read's rows against a model, at the sequences that its snapshot claims |
| Transfers between two tables | The total, in one query and across a long snapshot |
| A column added, folded, widened and dropped | Its default in every row |

**Results,** on release builds, as eight runs of `silt chaos --seconds 1200` on four 8-core VMs, with three or four
faults at a time. One run had the default settings, and seven the hurried ones. After the audit's fixes we made eight more
runs, of 900 s each, at `049da77`.

| time | faults | acknowledged | refused | unknown | promises broken |
|---|---|---|---|---|---|
| 160 minutes | 3,761 | 2,200,415 | 14,541 | 3,600 | 0 |
| 120 minutes | 2,927 | 1,594,169 | 10,901 | 2,767 | 0 |

An independent check later ran new seeds on five 8-core VMs: ten runs of 840 s, two to a machine, and then fifteen of
480 s, three to a machine. Seven of the 25 had the default settings.

| commit | seeds | time | faults | acknowledged | refused | unknown | runs that failed |
|---|---|---|---|---|---|---|---|
| `e31dc37` | 7598 to 7607 | 140 minutes | 3,394 | 1,982,714 | 12,962 | 2,633 | 0 |
| `38b2ade` | 8897 to 8911 | 120 minutes | 2,751 | 1,387,202 | 10,682 | 2,575 | **1** |

**Seed 8901 hung.** Six seconds after every node had restarted, a query node woke from a pause of 3.3 s. Within four
seconds all nine clients of one workload were waiting on it, and none was answered in 120 s. Its other clients went on, new
requests worked once the first had been given up, and no row was wrong. We have no stacks, and a seed does not replay the timing.

**Its cause is not confirmed.** Two readers, apart, found the same bug that fits, and each showed it in a unit test. A shared
load that is woken while one waiter polls it relies on that waiter to poll again. If it is cancelled first, the others sleep
on, and since `58f5cec` neither a timer nor a later query could rouse them. With `2a56e0a` a load woke itself every 500 ms.
Now [each load is a task of its own](single-flight.md), and a model checker finds the hang in the old code and none in the new.

**After that fix,** an independent audit ran 16 new seeds, 41500 to 41515, on the commit "Give each idea its crate, and move the tools
and the whole-system tests apart". Each was `silt chaos --seconds 560`, alone on a VM of 4 cores, with three or four faults at a time.
Four had the default settings, and none was run twice.

| time | faults | acknowledged | refused | unknown | runs that failed |
|---|---|---|---|---|---|
| 149 minutes | 3,690 | 1,965,365 | 14,237 | 3,248 | 0 |

The old hang came in only one run of 41, so these runs alone could well have missed it; the model checker is the stronger evidence.
The same audit found [another hang](audit-rounds.md#findings), with no fault at all, in an aggregate that spills. Chaos cannot see that
one, because its queries are small. Nor can the simulation, whose engine has one thread and so never repartitions.

**A wrong guess.** We expected the first runs to fail, and they did not. That says less than it seems to. The log, delta
and fold had already met their own simulations, and the independent audit then found things that these clients never
try: a resend whose statements fail the second time, for one. A checker written by the authors shares their blind spots.

**What it does not do.** `kill -9` keeps the page cache, so it cannot test a sync; power loss is the audit's and the
simulation's. Clients are never cut off from query nodes.

## Failures at full load

`silt bench --size quick --run failure --seed 4`, once, on an idle machine at `b0eb65b`: 100 million orders and 400,000
changes a second. Every answer was right, and the stream was held.

| fault | longest write, ms | longest short tile, ms |
|---|---|---|
| A log node killed, paused | 1,533, 1,411 | 2,036, 1,258 |
| A delta node killed, paused | 166, 157 | 544, 1,101 |
| A query node killed, paused | 391, 1,808 | 1,400, 2,092 |

With the store away for 30 s, writes and the aggregate tiles went on. The lookups of a few rows were not warm: they waited
up to 31 s, and 15 tiles failed with `40001`. The nodes peaked at 46.3 GiB, which is close to the limit of 48.

## Fuzzing

`cargo fuzz` builds every dependency again with its own flags, DataFusion included, and can reach only public functions.
Instead a target is a unit test. `make test` gives it 20,000 fixed mutations. `make fuzz` adds coverage to Silt's own
crates alone, and hands the same test to libFuzzer.

Random damage never gets past a checksum, so the targets mend the checksum after damaging the bytes. And a huge
allocation that is never touched goes unnoticed, so the test's allocator notes the largest.

The first fixed mutations found one bug. `postcard` passes a map's claimed length on unchecked, and `imbl` allocates for
it, so a manifest could panic its reader with a capacity overflow. Stored maps are now read through a `BTreeMap`. After
that, libFuzzer found nothing in 90 s on each of eleven targets, which on a busy machine was 60 million inputs in all, and
650,000 for the slowest. That is a short run.

Parquet's own decoder is not fuzzed. No byte reaches it without passing a checksum that chains from the catalog.

## After the rosters, hedging and roles

`silt chaos --seconds 300` ran once on each of 26 VMs of 4 cores, with seeds 61002 to 61027, on the engine of `ce8cade`. That is 130 minutes and
2,627 faults. Every promise held, and nothing hung.

## After schemas, loads, and the new flow control

The same 26 runs were made again with seeds 72014 to 72039, on the engine of `130d421`, with three or four faults at a time. That is 130 minutes and
3,145 faults. Every promise held, and nothing hung. The workload of `silt chaos` does not yet use schemas, `MERGE`, generated keys or loads; [the audit](../docs/promises.md) does.
