# The rounds of the audit

What each round ran and found, the latest first. Every auditor was a model. [The verdicts](../docs/promises.md) are kept apart, and are current.

## The twenty-third round

One model audited the changes from `fc5563e5` to `8e329962`, of which it had written none. The machine's load was 40 to 230 and its clusters had six cores, so no wait is a measurement.

**No acknowledged write was lost in a run, no answer was wrong, and no hidden row leaked. One attack made rows expire early, by code that is older than these changes. That was [fixed afterwards](sort-keys-and-expiry.md#which-clock).**

### The runs

The frozen list and the interface promise what they did in the last round. The documents add [four promises](../docs/promises.md#waits-refusals-and-replays), and that a late claim stops no load.
Each run was of `zones.py --seconds 90 --defaults --tenants --appends`, so it had views, policies and backups, which it restored. `--leases` searches for expired rows every 200 ms.

| build | options | seed | faults | requests | result |
|---|---|---|---|---|---|
| `546bb1a2` | `--kafka --mosaics --leases` | 23001 | 3, of which two were `broken_pledge` | 17,407 | passed |
| `546bb1a2` | `--large --kafka` | 23002 | 8 | 30,256 | passed |
| `546bb1a2` | As 23001, with kills, pauses, cuts, power cuts, and old and empty disks | 23003 | 10 | 13,904 | passed |
| `8e329962`, after the last fix | As 23001, with pauses, cuts, old and empty disks, and the loss of each zone in turn | 23004 | 10 | 24,419 | passed |

In each the large join spilled about 600 MB, and look-ups peeked. None divided a rollup, merged a key index or shared a tail call, which take forced settings at this size.
The probes `commands` and `an_export_is_whole…` passed on `546bb1a2`.

**The upgrade from `89f9c351` was not run again,** since no build of it was at hand. Its script no longer asks the older build for the join that [failed it](#the-twenty-second-round). That mend has never run in an upgrade.

### The attacks

These were throwaway scripts with default settings, on `546bb1a2` unless another build is named.

| attack | judge | size | result |
|---|---|---|---|
| Quotients of 15 kinds of column: at the edges of groups, of 10^15 and of 2^53, with exact halves, up to 1,001 places, `NaN`, nulls, and zeros in dead rows and under filters. Their sums and averages in groups, windows, outer joins and a view. Distinct counts of functions of texts. | PostgreSQL 15, as text | 1,926 queries and 2.3 million values, 519 of the queries with distinct counts. Of 85 sampled plans with a sum, 68 fused it. The first 1,187 queries ran on their author's build. | Every digit agreed. Two queries divided constants by zero under a false filter: PostgreSQL fails as it plans, and Silt answers for no rows. |
| `NaN` of both signs, `-0` and infinities in filters, lists, joins, extremes and top rows, in tables of three orders whose blocks each have their own odd value | PostgreSQL 15, taking `-0` for `0` in results | 6,816 answers, half of them on `fc5563e5` | All agreed. |
| The same constants against Bloom filters | PostgreSQL 15 | 520 answers, with 926 blocks ruled out | All agreed. Only integers and `NUMERIC(p,s)` got such filters, and neither holds `NaN` or `-0`. The attack above had ruled out no block. |
| Eight views of 1.3 million changing rows, while one of four query nodes returns alone, three are paused, the delta returns late, the store is away, and the fleet shrinks to one | A scan in the same snapshot | 848 answers | All agreed, and the slowest took 3 s. The lone node had all eight rollups after 26 s. |
| A stream of 100,000 changes a second under an automatic rollup that is read every four seconds | The same | 36 answers | It was dropped after 128 s, and all agreed. |
| Large queries from 16, 70 and then 12 clients, on two cores | Their answer alone | 25 s each | Only the 70 were refused, with `53000`. None hung. |
| A Kafka snapshot whose replay reaches each partition up to 16 s late, with kills and `RESUME` | A map; no row may go back | 27 histories, six of them on `8e329962` | All ended equal. Five asked about the replay, each with a partition 16 s late, and were copied again. |
| A `ttl` under libfaketime: a minority ahead, with a right log node dead too; a majority ahead; all behind and then ahead; restores from a backup and in place; a backup of a held cluster; `expiry = off` across a restore | 1,000 young rows, and an old one | 14 steps, on `fc5563e5` | No young row expired. The log node with the wrong clock never led. |
| The same, with a jump while no table has a `ttl` | The same | 2 orders | **All 1,000 young rows expired.** |

**The finding.** The clocks are watched only while a live table has a `ttl`. Drop the only such table, restart every node 20 hours ahead, and `UNDROP` it: expiry is on, and deletes rows that had 12 hours left.
`RESET (ttl)`, a jump and `SET` do the same, on `fc5563e5`. The interface says that after a jump nothing expires until an operator agrees. The manual spoke only of "the first `ttl`", and now states the limit.
These are ordinary deletes, so history should have the rows, but that was not tried.

### Changed tests

This round read every change to a test in that range, but for those of `tools/peers`, and ran none of them. It saw no way for one to fail by chance. But the author of Y-41 then found two by repeating it, where a `TRUNCATE` meets the snapshot, so that reading had missed them.

| change | verdict |
|---|---|
| Tests of rollups (`d7074e40`) | As strict or stricter. The reader that overtakes a rollup now shows that the rollup needed the store. |
| A zone's calls (`84f45e63`); objects for each checkpoint (`dba3490f`); the rewrites (`d0681335`); five set-ups of sources (`4ce2bc54`) | As strict, with the same limits. |
| Y-41's random case may stop at a late replay (`0b1e354f`) | **Looser, but the old case was wrong:** no reader can tell a late replay from an idle partition. The allowance is wider than the silence, since its ten seconds include the wait for the snapshot's end. It was accepted because three forced cases hold the mended orders with no allowance. |
| The same case, beside a `TRUNCATE` (`8c949b5c`, `d0713e9a`) | It excuses a missing question only if the topic shows the `TRUNCATE`. In that order alone, both mirrors may hold a large value until the next snapshot, where one could. Rows are checked as before. |
| The new `the_first_node_of_a_fleet…` | Sound but weak. It counts the rollups when the first is ready, so a node that went on to build all twelve could pass. The unit tests of homes carry that claim. |
| `rows_that_die_on_the_disk…`, which had had no second reader | Sound. One good round passes it, so it would miss a block that is read whole now and then. |
| The seeded tests of peeks, likewise | Sound, and the same in every run. The tablet's test leaves out compacted chunks. |

**Not audited:** the late claim of an export, the memory grants of rows between nodes, and the price of a waiting reader's scan, which were read but not aimed at; `netfaults.py` and the other probes; and every figure of speed.

## The twenty-second round

One model audited the changes from `89f9c351` to `8db45afe`, of which it had written none. It read the engine's changes for lost rows, wrong answers and leaks, and then attacked them.
The machine's load was 50 to 230 and each cluster had three cores, so no wait was judged but by the scripts' own limits.

**No acknowledged write was lost, no answer was wrong, and no hidden row leaked. One run failed, by a `53200` that the older build gave before it was upgraded.**

| change | could break | checked by | that it ran |
|---|---|---|---|
| Log entries by column; direct `COPY` | P1, P21, P33 | `mosaics`: racing versions of a row of eleven types, in batches of 2 to 3,000 rows, with each column in several encodings. | No counter. 1,445 batches were acknowledged on the last build. |
| Summaries, kernels, leaders, a table's ends and joined ranges | P16, R1 | `shortcuts`, as the owner and as a bound role. | 286 pairs of answers on the last build |
| Expiry; a new sort key | E1, E3 | `leases`, with a search every 200 ms. | 407,000 rows expired in seed 22013 |
| Look-ups that peek at writes which are not yet applied | P11, P13, P102 | The look-ups of `tenants` and `mosaics`. | 1,793 keys there |
| Rollups in shards, built in rounds | P43, P97, P98 | `ranges`, `tenants`, `appends`, `leases`. | 66 divisions and 1,416 rounds, **only with forced settings** |
| The merged key index; the budget of tail calls; copies in memory | P11, P14, P103 | `tenants`, `appends`. | 24,324 look-ups, 3,591 shared calls and 13 MB, **only with forced settings** |
| Memory grants, and joins that spill | P47, P68 | The large join of `tenants`; `a_query_is_right_or_out_of_memory`. | 600 MB spilled by that join |
| Data version 18 | P10 | `--upgrade-from`: every node of a running `89f9c351` is killed under load, and starts on the new build. | Twice, with views, a Kafka source and backups |

The forced counters are from seed 22012. It had [the last round's forced settings](#the-twenty-first-round), and these:

```
delta_client.peek_after=0s engine.max_rollup_shard_bytes=8KiB engine.max_rollup_round_time=0s engine.arrangement_bytes=64MiB
```

Each run was of `zones.py --defaults`. The builds that have no commit here were their authors' own, from before they landed. Some of the faults, such as `broken_pledge`, are a long series of kills and cuts.

| build | options | seed | faults | requests | result |
|---|---|---|---|---|---|
| `89f9c351`, then `284fcf47` | `--tenants --appends --mosaics --kafka` | 22002 | 8 | 33,537 | passed |
| `284fcf47` | `--tenants --appends --mosaics`, forced as in the last round | 22003 | 3 | 31,307 | passed |
| expiry | `--leases --kafka`, with frequent folds | 22004 | 5 | 5,392 | passed |
| shards | `--tenants --appends`, with small shards and frequent folds | 22005 | 3 | 29,994 | passed |
| peeks | `--tenants --mosaics`, with every look-up peeking | 22006 | 2 | 12,769 | passed |
| dead rows read in place | `--tenants --appends`, forced as in the last round, with 16 MiB of cache | 22007 | 5 | 7,386 | passed |
| memory grants | `--tenants --appends --mosaics --leases` | 22008 | 5 | 18,095 | passed |
| arrangements | The same, with the four settings above | 22009 | 5 | 10,589 | passed |
| `8db45afe` | `--tenants --appends --mosaics --leases --kafka` | 22010 | 2 | 18,880 | passed |
| `89f9c351`, then `8db45afe` | `--tenants --appends --mosaics --kafka` | 22011 | 6 | 21,632 | **one `53200`, before the upgrade** |
| `8db45afe` | `--tenants --appends --mosaics --leases`, forced | 22012 | 5 | 18,160 | passed |
| `8db45afe` | As 22010, with kills, pauses, cuts, old disks and power cuts | 22013 | 9 | 26,494 | passed |
| `8db45afe` | `--large --tenants` | 22014 | 7 | 30,027 | passed |
| `8db45afe` | `--tenants --appends --mosaics --leases`, with empty disks | 22015 | 8 | 17,664 | passed |

**The failure of 22011 is the older build's.** The large join of `tenants` ran out of memory 32 s before the nodes were replaced, as their logs show, and `89f9c351` cannot spill a join. Every other check of that run passed, and it was not run again.
The script is wrong to ask an older build for that join, and has not been mended. So `--upgrade-from` with `--tenants` can fail in this way. The last round's `53200` did not come back on any newer build.

With `engine.memory_bytes=24MiB`, a join whose small side is read inside the scan gets `53200` and does not spill, on `284fcf47` too. That is now part of the known issue O-62.

### Attacks without faults

These were throwaway scripts, on `284fcf47` or on their authors' builds. None found a wrong answer.

| attack | judge | size |
|---|---|---|
| Random dashboards on a star of up to 1.1 million orders that churns, with views and held snapshots | DuckDB | 3,210 answers |
| Appends among versions, clones, restores, wiped nodes, open transactions and backups | A map | About 70 steps |
| Look-ups of 1 to 300 keys that peek behind commits of 120,000 rows, in joins, under a policy, and across `ALTER TABLE` | Arithmetic | 844 answers |
| Bloom filters and top groups, across deletes, widening, a restore, eviction and a new sort key; partly on `8db45afe` | The plain plan | 900 answers |
| Divided views whose keys are of eleven types | A scan | 78 answers |
| A `ttl` across renames, restores, clones, policies, rollbacks and bad values | The document | About 100 statements |

### Planted faults

One unoptimised build of `284fcf47` had fifteen faults, each behind a value of an environment variable.

| fault | caught by |
|---|---|
| A summary keeps a retired file; misses one dead row; counts the edge of a window | `random_queries_agree_with_reuse_on_and_off`, within 16 s each |
| A summary that was left behind by a round goes on | The simulation, in 1 of 20 seeds. The cluster test in which nodes come and go missed it. |
| A summary counts blocks whose tombstones the node has dropped | **Nothing,** in that cluster test and 18 seeds. Reading such a block seems to fail, which gives the summary up, so it may change no answer. |
| The budget of calls is ignored; a shared call loses a tombstone | `past_its_budget_a_node_shares…` |
| Leaders ignore `dense_rank`, or drop a batch when memory is short; `lag` keeps too few rows | The windows' unit tests |
| The first groups lose their nulls; a null bound is kept | `the_ends_of_a_table…`, the second only by how much it read |
| `max` ignores its `FILTER`; the kept side of an outer join is narrowed; merged ranges end too early | **Not by that case.** The new [`joined_ranges`](../tests/bugs/sql/joined_ranges.py) catches these three, and the two above. |

`--sabotage rows`, with seed 22001, was noticed by every client that it harms, `mosaics` among them. The check of `leases` has only [planted records](../tests/audit/test_tenants.py).

### Changed tests

This round read every change to an existing test from `284fcf47` to `6d79ea91`. **Two were [loosened after they failed](flaky-tests.md#four-failures-after-many-changes-met), and the audit does not find them as strict as before.**

- Y-41 is a fault test. It now answers one question about a replay with `RECOPY`, where it failed. The cause is a guess, and the new path has never run. A new copy also replaces the rows that the step would have compared, so the stop is still unexplained. That change has been undone.
- `the_tasks_of_a_spread_query_share_one_limit_on_each_node` allows 1.5 times the limit, where it allowed 1.25. The engine was designed for that before the test failed, and one account for all tasks is still checked. But a query may now hold more than it could.

The others lost no check of their rows:

- `queries_whose_exchanges_spill_come_to_an_end` now fails after a minute without progress, and not after a minute in all. It still catches a deadlock, but has no limit of its own for a query that computes for ever.
- `a_reader_scans_if_that_is_quicker…` asks again if an answer took ten seconds. `a_rollup_that_is_no_longer_used…` accepts a rollup of any name.
- The cases of dumps pass over one notice, and two tests in `hangs.rs` shrink the Bloom filters' budget with the others.
- The simulation's SQL clients draw two more numbers, so their old seeds give new runs. Its appends are now in `EVERY_MIX`.
- The probe `a_query_is_right_or_out_of_memory` looks for leaked memory with `string_agg`, since its join now spills. The audit made that change, and the author of the memory grants checked it.
- The new `under_a_throttled_store_one_scan_fetches…` needs two short scans to begin within 20 s of the last throttling, so a stalled machine could fail it.

**Not audited:** an upgrade of a large table, or of sources other than Kafka; wrong clocks and restored backups under a `ttl`; `netfaults.py`, and all probes but one; the memory grants' code, which was run but not read; and every figure of speed.

## The twenty-first round

One model audited the changes from `9c2db437` to `b040db5d`, of which it had written none. The machine's load was 140 to 190, so no wait was judged but by the scripts' own limits.

**No acknowledged write was lost, and no answer was wrong. Two runs failed, because a join that should spill got `53200`.**

| change | could break | checked by | that it ran |
|---|---|---|---|
| Row-level policies | R1, P37, P74 | `tenants`: three roles, bound by a setting, a subquery and a policy that is altered among the writes. | Their answers. |
| The merged key index | P14, P22 to P24 | `tenants`, whose keys are random, and `silt check`. | 238,574 look-ups, but **only with forced settings** |
| Log entries by column; apply in turns; the log's beats | P1, P4, P13, P21 to P23 | Every writer. `tenants` sends from 3 to 150,000 changes at once, with deletes, nulls and partial upserts. | No counter. Its sizes are on both sides of the threshold. |
| Zstandard in files and packs | P6, P7, P21, P110 | `tenants` checks its long texts. Delta nodes are wiped, and backups are restored. | No counter. |
| Sketches, masked sums, and columns that grow in place | P16, P17, P20 | `tenants`: amounts with outliers, ranges that end on the edge of two bytes, and old snapshots. | No counter. The processor had AVX-512. |
| One summary for a node's share | P16, P17 | `tenants` and `strata`, with reuse off, on and forced. | 117 million rows reused, 15 million corrected and 37 summaries given up |
| Tails with the listing; one replica for a snapshot | P11, P12, P55 | The small table that is the clock of `tenants`. | 102 MB fetched ahead, which includes following |
| The budget of tail calls | P11, P13 | `strata`, `tenants`. | 2,375 shared calls, **only with forced settings** |
| Copies in memory | P102, P103 | The look-ups of `tenants`. | 53 MB, **only with forced settings** |
| Loads that append | P1, P14, P35, P40, P45 | `appends`: keys that interleave, clashes, a racing writer and a view. | 61 appends on the last build, and 23 refused clashes |
| Joins that spill; new pruning | P16, P68 | `tenants`: a join of two wide sides, and four ways to write a bound of time. | 663 MB spilled by that join, with no filter |
| The names of jobs' folders | P8, P59 | The ending of `netfaults.py`; `silt check` after collection every second. | Every file has such a name. |
| Data version 18 | P10 | `old_data.py`. | |

The counters are lower bounds, from seeds 21009 and 21010. With default settings, tables of this size never reach three of the paths. The *forced* settings do:

```
delta.merge_indexes_ratio=0 delta.index_cache_bytes=256KiB delta_client.max_tail_calls_per_second=2
cache.young_bytes_per_second=0 cache.young_age=40s cache.memory_bytes=48MiB history.retention=60s
fold.fold_interval=3s fold.min_fold_bytes=20000 fold.small_tablet_bytes=20000 fold.checkpoint_interval=4s
fold.gc_interval=1s fold.sweep_interval=5s
```

Each run of `zones.py` had `--defaults`, views and backups. The builds that have no commit here were their authors' own, from before they landed.

| build | script | seed | faults | requests | result |
|---|---|---|---|---|---|
| the log by column | `zones.py --kafka` | 21001 | 10 | 60,235 | passed |
| about `dfda2fe5` | `zones.py --tenants` | 21002 | 12 | 17,474 | passed |
| about `c5e59afb` | The same, forced, but with 20 tail calls a second | 21003 | 9 | 13,439 | passed |
| the new summaries | `zones.py --tenants --large`, with 2 tail calls a second | 21004 | 13 | 33,065 | passed |
| appends, and the log by column | `zones.py --appends` | 21005 | 16 | 19,735 | passed |
| `b040db5d` | `zones.py --tenants --appends --large --kafka` | 21009 | 29 | 92,284 | passed |
| `b040db5d` | `netfaults.py --defaults` | 21007 | 12 | 65,589 | passed |
| `b040db5d` | `zones.py --tenants --appends --large`, forced | 21010 | 24 | 118,960 | **two `53200`s** |
| `b040db5d` | `zones.py --tenants --appends --kafka`, with faults of zones and disks | 21011 | 9 | 81,060 | **one `53200`** |
| `78b8c10c` | `zones.py --tenants --appends`, for 90 s, run by the author of that commit | 21020 | | 48,136 | passed |
| `b040db5d` | `old_data.py`, on the archive of version 17 | 21017 | 26 | 7,040 | passed |
| `b040db5d` | The same for version 15 | 21015 | 30 | 8,718 | passed |

**The failure is open.** The message is "out of memory in a function's result", when the query holds 126 to 132 of its 144 MiB. All three had `silt.distribute = never`, `repeat(note, 12)` under both sides of
the join, and an `EXISTS` on a table of one row above it. A guess is that the join leaves too little for the functions beneath it. The same shape did not fail in 15 tries on a node with no other client.
It fails cleanly, as P68 asks, but the documents say that a join on `=` spills. The check is unchanged, so `--tenants` fails now and then until this is mended.

The checks can fail. `--sabotage rows`, with seed 21006 on `dfda2fe5`, changed a few amounts by 4 and added a policy that lets a few more rows through. Both were noticed, as were the older harms.
`old_data.py --sabotage` was noticed too. The check of appends has only [planted records](../tests/audit/test_tenants.py).

What failed in the audit itself:

- The first run of seed 21007 killed a node while the recorder was still making its tables, and so recorded nothing. `netfaults.py` now waits for it.
- The first run of `old_data.py` left the cluster on its archive's ports, so no client reached it. That now fails the run.
- Seeds 21002 and 21008 were first run on builds with no policies and no spilling, and stopped there.

This round also read the changes to existing tests, up to `cac848d3`. No fault test lost a check of its rows. These are less strict, or cover something else:

- The simulation's loads may now be refused by a disk that is made to fail. Only that message is allowed.
- The simulation's `tiny_delta` always merges indexes, and its random settings draw one more number, so old seeds give new runs. Its appends are not in `EVERY_MIX`, so they meet neither the default history nor the test of exact replay.
- `a_scan_fetches_only_what_it_lacks` allows no miss or one, where it required one. It now requires that some bytes came.
- Two tests in `round_trips.rs` now use a big table, so nothing counts a small table's calls exactly.
- The test of the commit delay required no wait with two nodes, and now allows 1 ms.
- `memory.rs` expects an answer from two joins that got `53200`, and one of them has 15 million rows a side in place of 100 million. Its `lag` now has an offset that must still fail.

**Not audited:** an upgrade from a running older build, since there was no such binary: the archives are small, and their first start had clients but no faults. Sources other than Kafka; policies on mirrors and in the past; `silt.max_source_lag`;
`silt load --resume`; the new sorts and windows; the probes of `interface.py`; stalled disks and lost unsynced writes; and every figure of speed. Expiry is not built.

## The twentieth round

One model audited the changes since `89f9c351`, of which it had written none. The machine's load was 20 to 320, so no wait was judged but by the scripts' own limits.
The *first* build is an unoptimised one of `b508989e`, or within a few commits of it. The *second* is optimised, and adds held columns and the trimming of dead rows. Only the last run had the later fixes.

| change | could break | checked by |
|---|---|---|
| Counters in the catalog | P34, P91, P181, P190 | `successors`: three clients draw keys, while another copies, clones, swaps, truncates and drops their tables. `serials`, `stage`. |
| The fence for moved columns | P25, P36, P45 | `successors`: an insert is open across `ADD`, `UPDATE` and `DROP`, or across `DROP` and `ADD`. `migrate`. |
| One type for a parameter | P19, P37, P101 | Only the older clients' prepared statements. |
| Heartbeats on their own threads, warming, and a slow leader's handover | P5, P16, P52 to P55, P58, P80 | The answers and the recovery of every run. Nothing was timed. |
| Admission and the advisor | P45, P47, P68, P97, P197 | `overload`; the codes of every refusal; `ranges` and `strata`, beside Silt's own rollups. |
| Trimmed dead rows | P2, P13, P14, P16 to P18, P98, P103 to P105 | `strata`, while query nodes are added, retired, lost in pairs, and restarted on old and empty disks. |
| Marks and held columns | P126, P156 to P162, and the interface's held columns | `topics`. `holds`: new columns are released by `FILL` or by records, and each read must be refused or right. |
| Run ids in backups | P110, P173, P174 | `trails`: backups with `--keep` through restarts, each then checked, and some restored. |
| Parked records of DDL | P121, P212, P213 | `each_ddl_has_one_record…`: tables are dropped under a full log, and then leaders and query nodes are killed. `successors`. |
| Data version 18 | P10, P190 | The upgrades below. |

**No client of the audit would have reached the dropping of other nodes' blocks.** That needs over two million rows in one table's files. So [`strata`](../tests/audit/cuts/strata.py) rewrites a table of three million,
and compares every read with a model: fresh ones, those of a view, of `REPEATABLE READ` for up to 90 s, of named snapshots and of clones. The nodes' counter of refills shows that the path was taken.

| build | script | seed | faults | requests | result |
|---|---|---|---|---|---|
| first | `netfaults.py --defaults --default-history` | 20001 | 12 | 30,081 | passed |
| first | `zones.py --defaults --large`, upgraded | 20003 | 14 | 18,180 | passed |
| first | `pairs.py`, and `each_ddl_has_one_record…` | | | | passed |
| second | `zones.py --defaults --large --kafka`, upgraded | 20004 | 25 | 42,649 | passed, with at least 421 refills |
| second | The same with no upgrade, caches of 32 MiB, one copy of each block, and a fold every 2 s | 20005 | 25 | 79,586 | passed, with at least 822 refills |
| second | `netfaults.py --defaults --default-history --keepers 1 --rewriters 1`, upgraded | 20007 | 13 | 73,102 | passed |
| `a90895dc` | `zones.py --defaults --large --kafka`, upgraded | 20009 | 24 | 87,563 | passed, with at least 336 refills |

A few faults found their node taken by another, and did nothing. An upgraded run of `zones.py` begins on `89f9c351`, and has faults and a backup there. All nodes are then killed under load, with no `CHECKPOINT`, and further faults hit them as they start.

**No acknowledged write was lost, and no answer was wrong.** The checks can fail:

- `--sabotage rows`, with seed 20006, was noticed for each of its harms. Among them were a changed row of the large table, a counter that went back, deleted records of DDL and a wrong `FILL`.
- A build from before the counters and the fence, with seed 20002, gave 1,530 keys twice and left six nulls across moves.
- On `89f9c351`, `each_ddl_has_one_record…` finds drops with no record.

What failed in the audit itself:

- Seed 20002 also called 17 reads of clones wrong. The clock was then in a table of its own, and two `CLONE`s of one transaction each have their own snapshot. They are promised only to commit together. The clock is now a row of the large table.
- The trial of parked records first used `COMMENT`, and too few were acknowledged. Only a `DROP` may pass the log's budget.

**Not audited:** the types of parameters; counters across dumps, restores and `UNDROP`, or with other roles; a backup from an image; a damaged table that is dropped; Kafka's questions, renames and changes of type,
and faults of its brokers; MySQL; a PostgreSQL source across the upgrade; the console; and every figure of speed. The probes of `interface.py` and `silt chaos` were not run, and no disk was stalled or lost its unsynced writes.

## The nineteenth round

Four independent testers, all models, tried `9339b63e`, and divided all 235 promises among them. The first three showed that their checkers catch a planted fault. The machine's load was 100 to 500.

| part | what ran | found |
|---|---|---|
| Everything at once | 233,000 requests through 133 faults, with default settings, a source, views and 33 backups; the audit's probes and runs | A-700 to A-704 |
| Sources | 76,000 transactions from PostgreSQL, MariaDB and MySQL through 140 faults and copies; 33,000 through Debezium, with 101 topics and 60 faults | A-720 to A-725 |
| Commands and the upgrade | 54,000 transactions through 71 faults, 53 killed commands, 18 restores and 191 undos; twelve upgrades from `1cfe6aed` | A-740 to A-745 |
| The console, and Kafka across the upgrade | A browser through kills and pauses; 126 scripts; 32,000 writes through 12 faults of the log | A-760 to A-764 |

No fault of Silt's own nodes lost an acknowledged write. But four finds lose rows with no fault, and two drop changes from Kafka after a crash of Connect.
Those testers also attacked the last round's late fixes. Y-55's did not hold. Those of A-540, A-543, A-601, A-602, A-643 and A-685 had gaps, and A-603, A-604, A-620 to A-623 and A-684 were only read.

Others attacked this round's fixes, of which they had written none.

| fixes | found | of those, regressions | only read, or left out |
|---|---|---|---|
| Parameters, dumps, locks and kept plans | A-780 to A-787 | 4 | J-11, A-704 |
| Copies from MySQL, and R-5 | A-800 to A-804 | 3 | A-724, R-6 |
| Kafka sources | A-820 to A-827 | 5 | A-721, A-723, Y-64, Y-67 |
| Sequences, undo and numbered DDL | A-840 to A-847 | 4 | H-48, H-49, A-701, A-742, A-744, A-761, A-762 |
| Kafka across the upgrade | A-860 to A-866 | 2 | |
| The fixes of A-780 to A-804, and of A-847 | A-900 to A-905 | 6 | A-783, A-799 |
| The fixes of A-820 to A-826 | none | | A-821, A-822, A-824, A-826 |
| The fixes of A-840 to A-866 | A-940 to A-950 | 6 | A-844 to A-846, A-861 to A-866 |
| The fixes of A-900 to A-902, A-941 and A-949 | A-960 to A-962 | 3 | |

The fixes of A-783, A-799, A-921 and A-962 have not been attacked.

A last tester checked `34b43c77` with default settings, a source, views and 18 backups. Its checker caught eight planted faults. Only the small fixes of A-900 to A-902, A-921, A-941, A-949 and A-962 came later.

| run | requests | faults | result |
|---|---|---|---|
| Its own load, seed 1201 | 67,313 | 47 | A-921. It also found A-920, with no load. |
| The same, seed 1202 | 56,224 | 25 | passed |
| `netfaults.py --default-history`, upgraded from `1cfe6aed`, seed 12011 | 78,722 | 12 | passed |

The same load passed again after the last fix, with seed 1203, on an unoptimised build of `aafcf39c`. `cargo run --release -- demo` worked in a fresh clone of `dcd643d3`.

These leads have no case:

- With incremental snapshots only, 96 rows from Kafka once went back for a while, after a crash of Connect and a new partition. Once a warning that had ended came back after `RECOPY TABLE`.
- From Kafka, a column that becomes `TEXT` by way of another type, or from `money`, `bit(1)` or `timetz`, got another spelling than PostgreSQL's.
- With many tables in one Kafka source, `error` shows only one's warning. Once it named a right table, while two others had wrong large values, probably by A-522.
- An old view that has `DISTINCT ON` and `OFFSET` within parentheses, and another `ORDER BY` after them, fails since A-785, as it would in PostgreSQL.
- Once, a checkpoint still asked for a delta node 113 s after its loss. After a second was lost, snapshots and a backup waited up to 112 s. A change of leader may begin the wait again.
- A transaction that drops `t_old` and restarts a staging table fails others' open writes of `t` with `40001`, probably since the fix of A-949.
- By reading, a second restore that only another topic shows is missed.
- By reading, two stray marks in one old copy of the store would skip the check of R-5.
- Without `line/`, the first `CHECKPOINT` of 800 tables took 33 to 42 s, where it had taken 8 to 17.
- A table that is dropped while damaged is given up, even if its object comes back seconds later.
- With 1,024 named snapshots, `CLONE` and `silt backup` get `54000`.
- A materialized view with `ROLLUP` is refused for the wrong reason.
- A large parameter in a `WITH` query of one row gets `53200`.
- The log's leader reached 715 MiB while tables with large defaults were made and dropped.

## The eighteenth round

Three independent testers, all models, tried `f34dcdc8`. Each checker caught a planted fault.

| part | what ran | found |
|---|---|---|
| Transactions, loads and DDL | 437,000 requests through 230 faults, with default settings, a source, views and 47 backups; 4,587 transactions and races beside PostgreSQL | A-500 to A-511 |
| Drivers, poolers, dbt, files and Kafka | 56,000 writes through PgBouncer and 26 faults; 99,000 transactions through Debezium and some 157 faults and events; 666 loads | A-520 to A-526 |
| Restores, rights, secrets and erasure | 96,000 requests through 31 restores and 101 other faults; 21,000 statements on rights beside PostgreSQL | A-540 to A-546 |

No run under faults lost an acknowledged write, but six finds lose rows with no fault. The first tester judged 79 promises, of which 16 were broken, and did not check the other 156.

Seven others attacked fixes of which they had written none.

| fixes | found | only read, or left out |
|---|---|---|
| The last round's, of sources, stores, loads and backups | A-560 to A-565 | A-301, A-342, A-352, A-355, A-356, A-438 to A-440 |
| Transactions, lists and undo | A-580 to A-584 | H-42 to H-45 |
| Kafka sources | A-600 to A-604 | A-420, A-422 to A-428, A-521, A-522, Y-57, Y-58, Y-60 |
| Copies, comparisons and owners | A-620 to A-623 | A-544 |
| Checkpoints, disks and budgets | A-640 to A-643 | A-357, F-112, H-46, H-47, K-200, K-201, T-10 |
| The attempt at K-24 | A-660 to A-663 | Five voters |
| The later fixes of transactions | A-680 to A-686 | A-509, A-562 |

A-683 is meant: a `LOCK` that is rolled back to a savepoint still counts as a read, since its client may have kept the rows.
A-540, A-543, A-546, A-564 and the fixes of A-600 and later were left to the next round.

| script | build | seed | faults | operations | result |
|---|---|---|---|---|---|
| `netfaults.py --default-history` | `f34dcdc8` | 18001 | 23 | 66,142 | passed |
| The same, upgraded from `1cfe6aed` | `f34dcdc8` | 18003 | 18 | 62,286 | The ending took its table for one of data version 15. |
| The same, once that was mended | `f34dcdc8` | 18003 | 26 | 50,752 | passed |
| `netfaults.py --default-history` | `98796e25` | 966001 | 29 | 52,291 | passed |
| `zones.py` | `98796e25` | 966002 | 13 | 88,747 | passed |

Five leads were then compared with PostgreSQL.

| lead | outcome |
|---|---|
| `$1 BETWEEN SYMMETRIC` misses rows for `1e-05`. | [J-9](bugs/j-9-a-number-with-several-places.md) |
| An open insert loses a value across `ADD b`, `UPDATE … SET b = a` and `DROP a`. | [J-10](bugs/j-10-a-column-that-is-copied-and-dropped.md) |
| `CREATE TABLE IF NOT EXISTS` with a sequence's name gets `42P07`. | [J-11](bugs/j-11-if-not-exists-and-a-sequence.md) |
| A transaction that has copied a table deletes rows that came after another's `TRUNCATE`. | Since A-584 its commit gets `40001`. It now has a case. |
| A `SELECT` after a write of no rows is not a migration's read. | No bug. PostgreSQL's `TRUNCATE` also removes a row that came after the `SELECT`. The manual now says that a row must have been written. |

These leads have no case:

- Four repeatable transactions got `40001` for an unreachable delta node after their first answer.
- An open `UNDROP` gets `40001` after an unrelated rename of a schema. By reading, that counts as a revocation, and any revocation fails it, since a dropped table's rights cannot be checked again. It stays so. The rename of its own schema is H-49, and the lead of a repeatable clone is H-50.
- `silt restore --from`, killed after its copy, asks for `silt up`, where the manual said to run it again. The manual now has both: a second restore could not tell that folder from a cluster that has been written since.
- Erased values stay in a restore's saved state and a dropped view's saved rollup, apparently until the next sweep. By reading, the sweep does delete both once no kept checkpoint needs them, and its ten minutes are those that the manual gives.
- A column from Kafka that becomes `TEXT` keeps Debezium's spelling, such as `1.0E7`. That has since become [Y-65](bugs/y-65-a-column-that-becomes-text.md).
- A log node that restarted just before its leader was cut off stayed below its floor for 20 s.

## The seventeenth round

Three independent testers, all models, tried `b0f37f44`. Each checker caught a planted fault. The machine's load was 125 to 340.

| part | what ran | found | of those, not in `1cfe6aed` |
|---|---|---|---|
| Disks, the store and budgets | 7,828 requests of its own, through 36 faults, 381 lost objects and 10 wipes; 99,775 of the audit's, through 19 faults | A-350 to A-357 | 2 |
| PostgreSQL and MySQL sources | 109,305 transactions and 13,890 checked snapshots, through 203 faults and events | A-370 to A-384 | 3 |
| The upgrade, undo and backups | 26,208 statements and 44,576 transactions, through 59 faults, with 35 backups and 9 restores | A-390 to A-397 | 2 |

No run under faults lost an acknowledged write. The first tester's record covered only part of the promises. It left out sources, backups, upgrades, erasure, pools, zones, the console and most of security.

Five others then attacked the fixes, of which they had written none.

| fixes | found | left out |
|---|---|---|
| PostgreSQL and MySQL sources | A-410 to A-415 | A-301, A-342 and A-344. |
| Kafka sources | A-420 to A-429 | Y-41, Y-50, Y-51, C-32 and A-341 were mostly only read. |
| Stores, and A-290 to A-325 but for sources | A-430 to A-441 | R-4, A-291 and A-295 were only read. |
| Checkpoints, backups and budgets | A-450 to A-454 | A-352 to A-356, H-21, A-391, T-2 and T-3 were only read. |
| Lists, dumps and the history of queries | A-470 to A-476 | O-143, A-232, A-209 and C-13. |

The fixes of what those five found have not been attacked. These leads have no case:

- `INSERT INTO archive SELECT … FROM t`, a swap of `t` by another session, and `DELETE FROM t` commits against the other table.
- `numeric = ANY (real[])` rounds its subject if the array is computed, and `text = ANY (ARRAY[char, name, text])` misses a trailing space.
- By reading, a MySQL source of `1cfe6aed` compares no rows if its server restarts during the upgrade itself.
- No case has a rename from a Debezium that sends no id of its run.
- A dump of PostgreSQL's fails at `setval` for a `SERIAL` whose default was dropped.

## The sixteenth round

Three independent testers tried `1cfe6aed` as its users would. Each first showed that its checker caught planted faults.

| part | what ran | found |
|---|---|---|
| Rollups and views | 63,106 answers and 9,516 reads of views, beside 31,320 transactions and 91 disturbances | A-230 to A-235 |
| Connectors | 53,449 statements and 2,106 reads, through 31 faults | A-250 to A-266 |
| Operations | 20,997 requests, through 121 operations and faults | A-270 to A-278 |

Four others then attacked the fixes, of which they had written none.

| fixes | found | of those, made by a fix | left out |
|---|---|---|---|
| Answers and loads | A-290 to A-299 | 3 | The console. |
| PostgreSQL sources and shards | A-300 to A-307 | 5 | |
| Undo and rights | A-320 to A-326 | 3 | A-270, H-16 and E-6 to E-9. C-31, I-10, A-273, A-274, H-8, H-14 and E-12 were only read. |
| Kafka and MySQL sources | A-340 to A-348 | 9 | Restored servers, hidden DDL and shards from Kafka. |

The fixes of what those four found have not been attacked.

## The fifteenth round

This round audited pledges, fast failover, the faster commit, bins and thresholds, pools, the history of queries, erasure, Kafka, and backups under faults. Its auditor wrote none of them. It had five cores of a machine whose load was 30 to 320.
The *first* build is `ec11bbf8`, the *second* `e9eb4a23`, and the *third* `b9ca20d3`. It added P115 to P126, [`zones.py`](../tests/audit/zones.py), [`bystanders.py`](../tests/audit/bystanders.py) and [`remains.py`](../tests/audit/remains.py).
Each of the faults in [`absences.py`](../tests/audit/cuts/absences.py) counts once, though it has several kills and cuts.

| build | script | seed | faults | how many | operations | result |
|---|---|---|---|---|---|---|
| first | `netfaults.py` | 9101 | Usual, with `--history`. The fourteenth round had used this seed too. | 14 | 32,880 | Both records passed. The ending took the history of queries for garbage. |
| first | `zones.py` | 9201 | Cuts and kills, with Kafka and no pledges. | 7 | 14,095 | passed |
| second | `netfaults.py` | 9101 | As before, with pledges, a small ring and a filtered feed. | 16 | 44,638 | **A query node took no more logins.** The rest passed. |
| second | `netfaults.py` | 15102 | Restarts, with a slow lender. Stopped once it had hung. | 7 | | **The same,** on several nodes. |
| second | `netfaults.py` | 15103 | Usual, with those three settings and no lending. | 13 | 55,576 | passed |
| second | `zones.py` | 9202 | Usual, with Kafka. | 14 | 51,343 | passed |
| second | `zones.py` | 9203 | `broken_pledge`, while revocations were deleted. | 2 | | The log went back, as it must then, and its nodes stopped. |
| second | `zones.py` | 9204 | `broken_pledge` and `crash_in_erasure`. | 8 | 53,206 | passed |
| second | `zones.py` | 15205 | Usual, with Kafka. | 19 | 67,073 | passed |
| second | `zones.py` | 15206 | Cuts and pauses, with `--automatic`. | 24 | 62,081 | passed |
| second | `zones.py` | 15207 | `--sabotage rows`. | | | The checks noticed each harm. None is aimed at `ranges` or `topics`. |
| second | `zones.py` | 15208 | Kills, twins and moves of tablets, with eager splits and no lending. | 18 | 100,508 | passed |
| second | `netfaults.py` | 15104 | Cuts, twins and disks, with `--history`, no recorder and no lending. | 11 | 27,550 | passed |
| second | `netfaults.py` | 15105 | Losses of power and stalled logs, with no recorder and no lending. | 13 | 12,951 | passed |
| third | `netfaults.py` | 15102 | As when it hung. | 17 | 14,657 | passed |
| third | `netfaults.py` | 15106 | Usual. | 15 | 32,177 | passed |
| third | `zones.py` | 15209 | Usual, with Kafka. | 13 | 31,014 | passed |

**In no run was an acknowledged write lost or an answer wrong,** but by sabotage. The trials of `remains.py` held on the second build, and those of `bystanders.py` on the third. Some 200 statements about rights and passwords were also tried once.

It found these, and their authors fixed each within the round:

- **A query node that loaded its share deadlocked when a lender was busy.** Its open sessions went on, and its `/status` said `up`, but it sent no heartbeat and took no login. Two stacks showed the lock that `05004d04` mends. Its author had found it first.
- The history kept a bucket's key that a refused `COPY … CREDENTIALS` had named.
- A session that had run `SET ROLE` was shown, with its statements, to that role and all its members.
- With `silt` in its search path, an ordinary role was refused `query_history`.
- The page on zones implied that the log goes on when the absent node returns after another's loss. It does so only if that node has not restarted.

What failed in the audit itself:

- **The ending expected an empty bucket,** but `silt.query_history` cannot be dropped, and revocations stay for ever. It now stops and empties the history, and then allows the same four objects as before. It does not count revocations, and requires that none is deleted.
- **No older client sent a whole transaction in one piece,** so none would have been run on a cached catalog. `hasty` and `trails` do, and in each run several hundred blind writes met newer DDL and were begun again.
- **No automatic rollup was made in 9204,** whose table was too small. In 15206, 1,682 of 2,017 compared queries were planned with one.
- **`crash_in_erasure` often misses.** Five of its 15 kills came as a draft appeared, and two left one behind. None of them dropped unsynced writes.

**Not audited:** whatever came after `b9ca20d3`; five voters, pools under faults, restores in place, MySQL, Debezium itself, faults of Kafka's brokers, the console over TLS, a tree of many files, and every figure of speed. Nor did this round run the probes, `silt chaos`, the simulation or the differential tests.

## The fourteenth round

This round audited rollups, batches by key, cached plans, the lasting cache, history and PostgreSQL sources. Its auditor wrote none of them. It had six cores of a machine whose load was 10 to 250.
The *first* build is `ab2537f8`, the *second* `40909d9d`, and the *third* `2d610954`. Each seed was run once. It added P97 to P114, [`pairs.py`](../tests/audit/pairs.py), [`random_batches.py`](../tests/audit/random_batches.py),
and the clients of [`tills.py`](../tests/audit/cuts/tills.py) and [`pots.py`](../tests/audit/cuts/pots.py), which were in every run of `netfaults.py` but the first.

| build | seed | faults | how many | operations | tills' reads of declared / automatic rollups | result |
|---|---|---|---|---|---|---|
| first | 9101 | Usual. | 23 | 78,732 | | passed |
| first | 9111 | `silt chaos`, for 90 s. | 28 | 18,228 | | passed |
| first | 9112 | The same. | 30 | 19,531 | | passed |
| first | 9102 | Usual, with `--history` and no recorder. | 17 | 24,605 | 125 / 0 | Failed P59, by one manifest. The rest passed. |
| second | 9103 | Usual, with `--history`. | 17 | 69,918 | 196 / 0 | The same. |
| second | 9104 | Cuts and kills, and then `--sabotage`. | | | 167 / 86 | The new checks noticed the harm. |
| second | 9105 | Usual, with `--history` and no recorder. | 17 | 57,465 | 540 / 346 | passed |
| second | 9106 | Begun on `01983417`, for want of an older build. | | | | No verdict: data version 16 was still open, and the log nodes refused its earlier layout. |
| second | 9107 | Usual. | 11 | 66,158 | 233 / 159 | Both records passed. The ending stopped at a mistake of its own. |
| second | 9113 | `silt chaos`, for 90 s. | 34 | 13,431 | | passed |
| third | 9108 | Usual. | 15 | 73,848 | 155 / 123 | **[A-204](bugs/a-204-a-lost-temporary-table.md)**, one wrong error code. The rest passed. |
| third | 9109 | Usual, with `--history` and no recorder. | 16 | 27,174 | 127 / 90 | passed |
| third | 9114 | `silt chaos`, for 120 s. | 42 | 11,690 | | passed |

**In no run was an acknowledged write lost or an answer wrong,** but by that sabotage. On the second build the six trials of `pairs.py` held, and 3,600 random pipelines of 78,621 statements had PostgreSQL's results.
Some 300 statements were also tried once, most on the first build: rollups beside DDL, restores and five time zones, cached plans across roles and paths, and rights in the past.

It found [A-202](bugs/a-202-a-strangers-table-opens-the-past.md), which let a role past its rights, and A-203, by which a sum of a nullable column never got an automatic rollup.
Both are fixed. The definition of such a sum gains a count, which the advisor had taken for a shape that did not survive its encoding.
`--upgrade-from` had also stopped working, since every node was given a setting that older builds lack. The older build now starts, but no whole run from `0ea95f3a` has been made since.

What failed in the audit itself:

- **The ending was wrong for history.** It gave every object 150 s to go, with a retention of 100 s. The dropped tables' expiry brings a new checkpoint, and only then does the one before it begin to age.
  With `--history`, everything but the manifests that `silt.snapshots` lists must now go in 150 s, and those in 150 s more. Without it the check is as it was.
- **The ending did not quote a snapshot's name.** A clone that is interrupted leaves one called `copy …` until it expires, which fits the syntax error of 9107. The ending now requires that expiry, and drops it.
- **No automatic rollup was read** in 9102 and 9103, which only the count of `uses` showed. That led to A-203. That till's column is now `NOT NULL`, and it reads twelve times for each write.
- **The first random pipelines differed from PostgreSQL in four tables of 30,** each by an error. Three set a key that does not fit in an `UPDATE` of no row, which Silt refuses and PostgreSQL accepted.
  One had two bad values, and each reported a different one. The generator no longer makes either.

**Not audited:** whatever came after `2d610954`, such as the fix of A-203; MySQL, folds in steps, restores in place, erasure, sealed passwords, backups under faults, and zones under cuts. Nor did this round run the probes, the simulation or the differential tests.

## The thirteenth round

This round audited data version 16: plain `NUMERIC`, checks, the new rules of writes, the file reader and the rewritten fence. Its auditor wrote none of them. It had five cores of a machine whose load was 30 to 200.
The *first* build is `824be540`, the *second* `b5ca466f`, and the *third* `d1ce6ecd`. Each seed was run once. It added P82 to P96, two probes, and the clients of [`numerics.py`](../tests/audit/cuts/numerics.py),
[`rules.py`](../tests/audit/cuts/rules.py) and [`folders.py`](../tests/audit/cuts/folders.py), which were in every run of `netfaults.py` but the first.

| build | seed | faults | how many | operations | result |
|---|---|---|---|---|---|
| first | 34000 | Usual. | 7 | 35,649 | passed |
| first | 34001 | Cuts and kills. | 4 | 6,591 | passed |
| first | 34002 | Usual, with long snapshots and rewrites. | 20 | 54,108 | passed |
| first | 34003 | Stopped after 45 s, with no verdict: it dealt `most_endpoints_move` beside kills, and that fault must be dealt alone. | | | |
| first | 34004 | Begun on `0ea95f3a`, killed and upgraded under load; then usual. | 19 | 58,839 | passed |
| first | 34005 | Cuts and kills, and then `--sabotage`. | | | The checks noticed every kind of harm but the loss of a barrier. |
| first | 34006 | Copies of the store, mistyped stores, endpoints that move, and kills. | 15 | 24,884 | **[A-200](bugs/a-200-a-worker-on-a-copy.md)**. The rest passed. |
| first | 34007 | Most endpoints move. | 3 | 21,434 | **[A-201](bugs/a-201-old-marks-stay.md)**. The rest passed. |
| first | 34008 | Old and wiped disks, a power cut, cuts and kills, with sorts and rewrites. | 16 | 68,565 | passed |
| first | 34010 | `silt chaos`. | 52 | 21,926 | Failed after 150 s: a node ended with SIGHUP. |
| first | 34011 | `silt chaos`, for 200 s. | 70 | 44,316 | passed |
| second | 34012 | Usual, with long snapshots. | 18 | 68,853 | passed |
| second | 34013 | Begun on `0ea95f3a`, as above. | 12 | 23,015 | passed |
| second | 34014 | `silt chaos`, for 150 s. | 54 | 30,530 | passed |
| second | 34015 | Cuts, and then `--sabotage`. | | | The checks noticed the loss of a barrier too. It was stopped before the check of the stray object. |
| second | 34016 | Copies of the store, endpoints that move, twins and kills. | 10 | 25,483 | passed |
| third | 34017 | Usual. | 10 | 38,461 | passed |
| third | 34018 | `silt chaos`, for 120 s. | 42 | 13,430 | passed |

**In no run was an acknowledged write lost, a row wrong or a hidden row shown,** but by that sabotage. Seeds 34000, 34002, 34004, 34008, 34012 and 34017 had the recorder's clients too.
In 34010 the shell that had started the run ended while that node was paused. The kernel sends SIGHUP to a process group that is orphaned so, which is very likely the cause. Later runs had sessions of their own.

After the last change to the engine, the same scripts were run on `6ba8e09c`, side by side, by a model that had written some of it. All three passed: `netfaults.py` with seed 34101 (22 faults, 57,417
recorded operations) and 34102 (19 faults, 52,858), and `silt chaos` with 34103 (47 faults). None of them has a source, a restore or a materialized view.

Of the 53 probes, 31 were run on the first build, and six of those again on the second. Two failed for meanings that had changed, and now expect the new ones: `n + n` and a sum of 39 digits are exact, and `sum(bigint)` is a `NUMERIC`.

It also read each change to the fault tests since `0ea95f3a`.

| change | as strict? |
|---|---|
| `5e8e35ae` allowed twelve long listings in the test of an idle day. | No: the leader could have made them. Listings now have their machine. The leader has its first bound again, and each witness gets one long listing for each mark. |
| `book` and `outrank` expect an upsert to count what it sent. | Stricter where they had excused K-23. But `book` no longer saw which changes won, and would have failed a run that begins on `0ea95f3a`. Half of its upserts now have `RETURNING`, and `outrank` compares the keys. |
| The probe of privileges inserts new keys, and `tiles` multiplies `BIGINT`s. | Yes. `numbers_and_rules` now has the keys that exist. |
| The simulation runs the binary's own wiring, with real witnesses. | Stricter: a node that refuses its store fails the test. No seed, limit or fault changed, but seeds replay differently. |

What failed in the audit itself: the first view of `pry` hid its rows even with no barrier, which only the sabotage showed. It now hides them by a subquery, and three of its four queries leak without the barrier.
Runs before 34008 had the first view.

**Not audited:** whatever came after `d1ce6ecd`; restores and sources, which that build has and no client used; and materialized views under faults. Nor did this round deal full, failed or hung disks or damaged objects under load,
or run the probe of the bucket alone, the timed cuts, the hour's snapshot, the simulation's random faults or the differential tests.

## The twelfth round

This short round repeated the audit on the release candidate `e330a9df`, built with assertions. Its auditor wrote none of Silt, and added no client or fault. It had 12 cores of a machine whose load was 60 to 185.
Every node was its own process, and each seed was run once. `book` was in every run of `netfaults.py`, whose faults lasted 70 to 100 s, and 25 s in 33008.

| seed | faults | how many | operations | result |
|---|---|---|---|---|
| 33001 | Usual, with long snapshots and rewrites. | 13 | 52,835 | passed |
| 33002 | Usual, with sorts and hoarded portals. | 11 | 33,809 | passed |
| 33003 | Power losses, stalled disks, kills and cuts. | 16 | 20,494 | passed |
| 33004 | Copies of the store, endpoints that move, a twin, traded addresses and kills. | 12 | 19,464 | passed |
| 33005 | A flooding writer; replicas away, wiped disks, the store cut off, and kills. | 6 | 12,050 | passed |
| 33006 | Begun on `ca3d9625`, killed and upgraded under load; then cuts, pauses, kills, and wiped and old disks. | 16 | 12,414 | passed |
| 33007 | Wrong clocks, lost packets, a move and rescaling. | 9 | 35,813 | passed |
| 33008 | Cuts and kills, and then `--sabotage`. | 7 | | The checks noticed eleven of the twelve kinds of harm. The auditor's time limit ended the run before they had reported on the stray object. |
| 33010 | `faults.py`, hurried, for 160 s. | 47 | 24,511 | passed |
| 33011 | `silt chaos`, for four minutes. | 86 | 22,754 | passed |
| 33012 | The same. | 85 | 29,741 | passed |

**It found no new bug. In no run was an acknowledged write lost, or a row stale or wrong,** but by that sabotage. In three runs, 13 counts of upserts in all were too high, each with the notice that K-23 describes.
Runs 33003 to 33006 and 33008 had only the clients in `cuts/`. The counts of faults include rescalings, and those that found their node busy. All 50 probes that were run passed.

It did not run the probe of the bucket alone (P65), the timed cuts, the starts in odd orders or the hour's snapshot. It dealt no full or failed disk, hung log, mistyped store or damaged object under load.
For those the verdicts rest on earlier rounds. Nor did it run the simulation, the differential tests, or the cases of `tests/bugs`: what the verdicts say of open bugs is from their pages.

**The engine changed afterwards, and that was not audited.** At least eleven commits, from `752086eb` on, changed the planning of queries, parameters, snapshots and commits under `REPEATABLE READ`,
the clean-up of exports, and `silt bench`. The verdicts count the bugs that were open at `e8e878eb`.

## The eleventh round

Its auditor wrote none of the engine. It ran on one machine of 32 cores, which other work kept at a load of 65 to 160. Every node was its own process, and each seed was run once.
The *first* build is `724d3509`. The *second* is `0bc382a5` with the three commits from `fbfd9bfd` to `1c2a80bf`, which fix A-111 and A-112. Nothing after `02b934c7` was audited.

It added [`book`](../tests/audit/cuts/books.py), in every run but the first. Three clients each keep a table through random numbered transactions of every kind of write, DDL and savepoints.
Each count and each read is compared with an exact model: inside the transaction, after it on any node, and in old snapshots.

| build | seed | faults | how many | operations | result |
|---|---|---|---|---|---|
| first | 32001 | Usual, with long snapshots and rewrites. | 27 | 65,734 | passed |
| first | 32002 | Wrong clocks and stores, moves, a twin, traded addresses, old disks, overload and cuts. | 20 | 62,472 | passed |
| first | 32003 | Power losses, stalled and failed disks, hung log disks and cuts. | 19 | 14,688 | **A-113**. The rest passed. |
| first | 32004 | Copies of the store, endpoints that move, and kills. | 15 | 57,493 | passed |
| first | 32005 | Damaged bitmaps, key indexes and a manifest, and kills. | 10 | 29,022 | One `53100`. The rest passed. |
| first | 32006 | Begun on `ca3d9625`, killed and upgraded under load; then cuts. | 10 | 20,069 | passed |
| first | 32007 | Usual, with sorts and hoarded portals. | 18 | 56,222 | passed |
| first | 32008 | Cuts and kills, and then `--sabotage`. | | | The audit's own new line of sabotage failed, before the checks. |
| first | 32009 | A flooding writer; replicas away, the store cut off, and kills. | 10 | 17,870 | passed |
| first | 32010 | Cuts and kills, and then `--sabotage`. | 15 | 12,511 | The checks noticed all twelve kinds of harm. |
| first | 32021 | Only `book`, with tiny batches and stagings; kills, wiped disks, pauses, cuts and store outages. | 32 | 5,027 | passed |
| second | 32011 | Usual, with long snapshots and rewrites. | 21 | 51,339 | passed |
| second | 32012 | Copies of the store, endpoints that move, and kills. | 8 | 42,569 | passed |
| `02b934c7` | 32013 | Usual, with rewrites. | 17 | 40,193 | passed |

**In no run was an acknowledged write lost, or a row stale or wrong.** Some counts of upserts were too high, each with the notice that K-23 describes. Runs 32003, 32005, 32006 and 32008 to 32010 had only the clients in `cuts/`.
Silt gives that `53100` only when the system says that the disk is full, or nearly. Other work shared the disk, and probably filled it for a moment, but that was not confirmed.

On the first build all 51 probes passed, as did four starts in odd orders, and the simulation's three kinds of random faults on seeds 32001 to 32060. So did 24 timed cuts, and two snapshots that were kept through 120 faults (seed 32050).

The first two finds came from reading the code, and need no fault. Some 2,400 random interleavings of two transactions were then compared with PostgreSQL, or with their serial orders. They added two slight differences, which became [A-115](bugs/a-115-a-lock-chose-the-snapshot.md) and [A-116](bugs/a-116-an-old-default-replaces-a-newer-row.md).
A `REPEATABLE READ` transaction that begins with `LOCK` has its snapshot from then, and not from its next statement. And a row that is written across another's `SET DEFAULT` keeps the old default, even where it replaces a row that this other wrote.

| | what was found | afterwards |
|---|---|---|
| [A-111](bugs/a-111-a-repeatable-upsert-loses-an-update.md) | Under `REPEATABLE READ`, an upsert overwrote a newer change: 200 acknowledged additions left 58 (P19, P29). | Fixed, and `DO NOTHING` as A-118. |
| [A-112](bugs/a-112-a-second-snapshot-after-an-empty-write.md) | Such a transaction read a second snapshot after a write of no rows (P19). | Fixed. |
| [A-113](bugs/a-113-the-disk-cache-after-failed-writes.md) | After failed writes to a query node's cache disk, a thread panics, and that cache takes nothing more (P58). | Open. |

By reading, the simulation's faults would catch neither A-1 nor L-5, and neither is among its planted bugs: it never replaces a log node whose old process runs on.
[The log's own tests](../crates/log/tests/cluster/replacements.rs) do, with scripts for both and with random faults.

This round did not run `faults.py`, `silt chaos`, the differential tests of queries, or the other cases of `tests/bugs`. Other testers' finds of the same days are in [the journal](bugs/README.md), and the verdicts count only those that are open.

## The tenth round

Its auditor wrote none of the engine. It ran on one machine of 32 cores, which other work kept at a load of 30 to 150. Every node was its own process, and each seed was run once. It added:

- **[Clients](../tests/audit/cuts/rivals.py):** `retract` takes back an insert that got `40003`; `touch` races `TRUNCATE` and a refill; `contest` races upserts with `RETURNING` on a `version_column`; an ordinary role suspends portals in `resume` and `hoard`.
- **Faults:** every log disk hangs; most endpoints move to a copy of the store together; every file, key index, pack or manifest is damaged, and put right.
- **Three probes,** which makes 51: [the bucket alone](../tests/audit/probes/checkpoints.py), and the two deadlines of P80.

| build | seed | faults | how many | operations | result |
|---|---|---|---|---|---|
| `b88c559` | 30001 | Hung log disks, on the last release, to try the new checks. | 3 | 7,289 | They found **O-100**, **A-75** and the fixed part of **K-23**. |
| `a908ed8` | 30002 | Hung log disks, power losses and kills. | 8 | 39,622 | passed |
| `a908ed8` | 30003 | Most endpoints move. | 3 | 73,800 | **L-152**. The rest passed. |
| `a908ed8` | 30004 | Damaged bitmaps, files and packs. | 3 | 69,332 | passed |
| `a908ed8` | 30005 | Damaged files, packs and a manifest. | 9 | 34,137 | passed |
| `a908ed8` | 30006 | Endpoints that move, kills and wiped disks. | 17 | 68,937 | passed |
| `55108a1` | 30007 | Usual, with long snapshots, sorts, rewrites and hoarded portals. | 29 | 73,841 | passed |
| `55108a1` | 30008 | Begun on `b88c559`, killed and upgraded under load; then the usual. | 14 | 53,631 | A-75 and K-23 before the upgrade, and nothing after it |
| `55108a1` | 30009 | `silt chaos`, for six minutes. | 112 | 63,234 | passed |
| `d32468b` | 30010 | A flooding writer; power losses, replicas away and the store cut off. | 16 | 23,070 | passed |
| `d32468b` | 30011 | Most endpoints move. | 7 | 33,575 | passed |
| `d32468b` | 30012 | Cuts and a kill, and then `--sabotage`. | 6 | 13,222 | The checks noticed all eleven kinds of harm. |
| `dc4d633` | 30013 | Usual, with long snapshots, rewrites and hoarded portals. | 25 | 69,430 | passed |
| `dc4d633` | 30014 | Hung log disks, and most endpoints move. | 2 | | The audit's own script failed before its checks: it could not remove a copy of the store that had a device. |
| `dc4d633` | 30015 | `silt chaos`, for three minutes. | 59 | 40,682 | passed |
| `dc4d633` | 30016 | Wrong clocks, failed and wiped disks, moves, traded addresses and a twin. | 22 | 26,049 | passed |
| `dc4d633` | 30017 | Hung log disks, and power losses. | 5 | 70,417 | passed |
| `dc4d633` | 30018 | Hung log disks, and damaged key indexes. | 4 | 13,864 | passed |

**On no build after `b88c559` was an acknowledged write lost, or a row stale or wrong.** Some counts of upserts were too high, each with the notice that K-23 describes.
Runs 30001, 30005, 30010 to 30012, 30016 and 30018 had only the clients in `cuts/`. In 30008 the old build's `UPDATE 0` also left a total too low.

All 51 probes passed on `a908ed8`. On `dc4d633` 50 did, and one met A-91; it passed when it was run again. The simulation's three kinds of random faults passed on seeds 30001 to 30100 at `eb11ca6`,
and on 30101 to 30200 at `64e8ac3`. Its histories and its check of the bucket passed on 15 of those seeds.

| | what was found | afterwards |
|---|---|---|
| [L-152](bugs/l-152-a-load-on-a-copy-finds-no-input.md) | A load that began on a copy of the store got `58P01` for its input (P47). A review found it too. | Fixed. |
| [A-91](bugs/a-91-a-crash-at-exit.md) | `silt status` died with `SIGSEGV` as it exited (P64). `b88c559` has that too. | Fixed. |

This round did not run `faults.py`, the differential tests, or the other cases of `tests/bugs`. The check of `hoard` has never been seen to fail. Its faults put damaged objects right again, so they could not show L-114.

## The ninth round

Its auditor wrote none of the code. It ran on one machine of 32 cores, which other work kept at a load of 70 to 180. Every node was its own process, and each seed was run once. It added:

- **[Faults of storage](../tests/audit/cuts/storage.py):** power losses that drop unsynced writes, on an ext4 file system for each node; disks that stall or fail; running nodes whose endpoint moves to a fresh copy of the store; damaged bitmaps, followed by folds and restarts.
- **Clients:** `rewrite` has a table rewritten under its writers, and `review` reads it twice in one snapshot.
- **A probe** of warming and hedging, which makes 48.

| build | seed | faults | how many | operations | result |
|---|---|---|---|---|---|
| `eaeb82b` | 29001 | Restarts on copies of the store, traded addresses, kills, pauses and a cut. | 14 | 56,805 | passed |
| `eaeb82b` | 29002 | Begun on `d69194e`, killed and upgraded under load; then the usual. | 12 | 46,278 | **A-60**; and bugs of the old build |
| `eaeb82b` | 29003 | Endpoints that move, kills, wiped disks and cuts. | 19 | 29,400 | **L-113**. It did not recover, so its last reads failed. |
| `eaeb82b` | 29004 | Power losses, stalled and failed disks, and cuts. | 19 | 47,366 | passed |
| `eaeb82b` | 29005 | Damaged bitmaps, and kills. | 9 | 92,465 | `XX001` for up to 9 s after the damage was undone (P47). The rest passed. |
| `eaeb82b` | 29006 | A flooding writer and tiny caches; delta nodes away, wiped, added and retired. | 11 | 15,609 | passed. Every node was up within 31 s. |
| `aadaea9` | 29007 | `silt chaos`, for ten minutes. | 193 | 60,806 | passed |
| `aadaea9` | 29008 | Usual, and then `--sabotage`. | 10 | 30,637 | The checks noticed all nine kinds of harm. |
| `aadaea9` | 29009 | One disk stalled at a time, for 12 s, and timed. | 7 | 25,227 | **A-62** |
| `aadaea9` | 29010 | Usual, with rewrites and long snapshots. | 23 | 66,827 | passed |
| `75fdda9` | 29011 | None. | 0 | 20,853 | passed |
| `75fdda9` | 29012 | `faults.py`, hurried. | 25 | 17,972 | passed |
| `aadaea9` | 29013 | One delta node's disk stalled at a time, for 22 s. | 5 | 28,943 | **A-62** |
| `75fdda9` | 29014 | Endpoints that move, one fault at a time, with rewrites. | 6 | 64,598 | passed, but that the new fault did not yet expect a node on an old copy to stop |
| `d439b53` | 29015 | Power losses, once of every node and the store; failed disks. | 14 | 39,048 | passed |
| `d439b53` | 29016 | Lost large packets for 20 s, as behind A-60, and a pause. | 5 | 45,866 | passed |
| `d439b53` | 29017 | Wrong clocks and stores, full log disks, moves, a twin and SIGTERM. Large sorts. | 18 | 49,945 | passed, but for one exit: a node that started with a wrong clock stopped, as P63 has it, later in its start than the checker expects |
| with L-113's fix | 29101 | Endpoints that move, and kills. | 18 | 71,264 | passed |
| with L-113's fix | 29102 | One disk stalled at a time, for 22 s. | 4 | 57,817 | passed |
| data version 14 | 29103 | Endpoints that move, and a kill of all but one node. | 5 | 50,137 | **L-131**; and one load got `55000` (P47) while its node's endpoint led to a copy. The rest passed. |
| data version 14 | 29104 | One disk stalled at a time, for 22 s: a leader's, and two query nodes'. | 3 | 68,609 | passed |
| data version 14 | 29105 | Usual. | 7 | 54,316 | passed |
| data version 14 | 29106 | One disk stalled at a time, for 22 s: two log nodes', and two delta nodes'. | 4 | 71,611 | passed, and no time without service was reported |

**But for A-60, no acknowledged write was lost and no row was stale or wrong, in any run that came to its last reads.** In some runs a few counts of upserts were too high, each with the notice that K-23 describes.
In 29002 the clients in `cuts/` also met bugs of `d69194e`. Each of those that has a time was from before the upgrade, and three lost increments have none. Runs 29006, 29009 and 29013 had only those clients.
Runs 29101 to 29106 were made by a second auditor, after the fixes below.

All 48 probes passed, half on `aadaea9` and half on `75fdda9`, and 11 of them again on `d439b53`. The new one failed at first through its own mistake: it took the reads of warming for those of a query.

| | what was found | afterwards |
|---|---|---|
| [A-60](bugs/a-60-a-write-in-doubt-commits-late.md) | A write committed 8 s after its `40003`, and replaced a row that had been acknowledged meanwhile (P1, P22). | Fixed. |
| [L-113](bugs/l-113-a-move-with-no-witness.md) | A leader whose endpoint led to a copy while the delta nodes were down made every node refuse the original (P58). A review found it at the same time. | Fixed, and its rest as [L-130](bugs/l-130-a-copy-still-wins.md). Runs 29101 and 29103 recovered. |
| [A-62](bugs/a-62-a-read-waits-for-a-hung-disk.md) | Reads waited for a delta node whose disk had stalled, although the other replica was well (P55). No check fails for that: it showed in the timings. | Fixed. Run 29106 passed. |
| [L-131](bugs/l-131-one-stray-writer-stops-a-leader.md) | A new leader on the original stopped, because the only node that had written was a delta node whose endpoint led to a copy (P66). | Fixed. |

This round did not run the simulation, the differential tests, or the other cases of `tests/bugs`. Its faults put damaged bitmaps right again, so they could not show L-114.

## The eighth round

This round followed the fixes that came after `0696dfe`. Its auditor wrote none of them. It ran on one machine of 32 cores, which other work kept at a load of 35 to 500.
Every node was its own process. Each new seed was run once.

It added these to `netfaults.py`:

- **Faults:** a node of any role on a fresh copy of the store, which is helped to lead; full log disks, after which nobody restarts the nodes; both replicas of a flooded tablet away; an upgrade under load.
- **Clients:** `outrank` checks the counts of versioned upserts, `report` reads dropped tables in a snapshot as an ordinary role, and `sort` spills. The store's names are watched for reuse.

There are four new probes, which makes 47: the log's budget, redirects, a refused key, and a remote client without TLS. The counts of faults include those that found their node busy, and did nothing.

| build | seed | faults | how many | operations | result |
|---|---|---|---|---|---|
| `4016757` | 27015 | Two flooding writers, tiny caches, and the usual faults. | 5 | 84,846 | **A-35**, after which no more faults were dealt; **A-36** |
| `4016757` | 28001 | Copies of the store, for query and delta nodes; a cut. | 6 | 74,682 | **A-35** |
| `74d572b` | 27015 | The same writers, with kills of both replicas, as in the seventh round, and cuts. | 8 | | **A-35**, **A-36**. Stopped for lack of disk, before its checks. Its `CHECKPOINT` took 32 s. |
| `74d572b` | 27015 | The same, with 25 s of faults. | 7 | | Stopped for lack of disk, before its checks. |
| `74d572b` | 27015 | The same for two minutes, with budgets of 600 MiB so that it would fit. | 10 | 56,105 | **A-35**. It recovered three times, and no `CHECKPOINT` then took 10 s. |
| `74d572b` | 28002 | Three flooding writers, tiny caches, full disks and the store cut off. | 10 | | **A-36**. Stopped for lack of disk, before its checks. |
| `74d572b` | 28003 | Begun on `0696dfe`, killed and upgraded under load; then the usual, with long snapshots. | 25 | 42,563 | **A-37** |
| `74d572b` | 28004 | `faults.py`, hurried. | 35 | 17,908 | **A-35** |
| `74d572b` | 28005 | Copies of the store, for every role; a log node led on one twice. Large sorts. | 9 | 59,476 | **A-35** |
| `74d572b` | 28006 | One node cut off at a time, and timed. | 9 | 21,475 | passed |
| `74d572b` | 28007 | Two flooding writers and the default settings, with full disks and the store cut off. | 16 | 20,173 | passed |
| `74d572b` | 28008 | Two flooding writers and small budgets, with both replicas away, and kills. | 10 | 40,381 | passed |
| `74d572b` | 28009 | Wrong clocks, a twin, an old disk, a lost delta node, power cuts, SIGTERM, overload, a paused store. | 19 | 78,247 | **A-35** |
| `3519901` | 28010 | Usual, with long snapshots and large sorts. | 15 | 51,268 | passed |
| `3519901` | 27015 | As with budgets of 600 MiB above, for 100 s, on the build that fixes A-35. | 16 | 47,489 | passed. It recovered five times, and no `CHECKPOINT` then took 10 s. |
| `c85ff88` | 28020 | Usual. This run was made afterwards, and not by the auditor. | 28 | 86,889 | passed |

**In no run that came to its checks was an acknowledged write lost, or a row stale or wrong.** In five runs, 94 counts of upserts in all were too high, each with the notice that K-23 describes.
Runs 28002, 28006 and 28007 had only the clients in `cuts/`. Seed 27015 never came to its end exactly as the seventh round had it, so that round's `CHECKPOINT` is shown to be fixed only with smaller budgets.

All 47 probes passed on `3519901`, as did the cases of A-35. The probes had also passed before, 43 on `4016757` and four on `74d572b`. Only run 28020 was of a later commit. It traded no addresses, so it did not try the fix of A-37.
Three of the new probes failed at first through their own mistakes: an export as CSV, the wording of a message, and a wait of only 60 s for a folder that is documented to shrink after a minute or more.

| | what was found | afterwards |
|---|---|---|
| [A-35](bugs/a-35-the-scheduler-misses-a-tablet.md) | With no fault, the scheduler missed that some tablets had been written or dropped, through a bug in a library. The first left them unfolded (P59). The second, since the fix of F-35, ended the leader (P66). | Fixed. |
| [A-36](bugs/a-36-a-chase-never-ends-under-a-flood.md) | A delta node with tiny caches, which is given a tablet under a flood, stays `starting` until the flood ends (P58). | Fixed. |
| [A-37](bugs/a-37-traded-addresses-fail-a-shuffle.md) | A query in stages failed with `XX000` just after two query nodes had traded addresses (P47). | Fixed. |

Each has [a case](../tests/bugs/log/audit.py), and each was there at `0696dfe`, but for the leader's exit. After the first run the audit came to restart a node that has exited unasked, once it has recorded that, so that a run can find more.

This round dropped no unsynced write, stalled no disk, and did not repeat `--sabotage`. It did not run `silt chaos`, the simulation, the differential tests, or the other cases of `tests/bugs`.

## The seventh round

This round followed the fixes of the bugs that [reviews](bugs) found at `d69194e`. Its auditor wrote none of them. It ran on one machine of 32 cores, which other
work kept at a load of 15 to 150. Every node was its own process, and each run was made once, on a new seed.

It added [`netfaults.py`](../tests/audit/netfaults.py), which gives each node a network namespace and 1 GiB, and deals up to three faults at once:

- **The network:** cuts in one direction or both, of nodes, links, roles and the store; flapping, loss, lost large packets, black holes, resets and slow links.
- **Nodes:** kills, pauses, SIGTERM, and power cuts, which lose connections but not unsynced writes; wiped, old and full disks; clocks up to 400 days wrong; a mistyped store; overload.
- **Members:** rescaling, replacements at new addresses, traded addresses, and *twins*, whose old process runs on after it has been replaced.

Its own clients run beside the recorder's, and do what those did not. They stay on one side of a cut, and keep a session after an error. They send cancels and timeouts at the
commit, race migrations and `CREATE TABLE IF NOT EXISTS` with writes, leave cursors idle, read large results in stages, and use a role whose rights come and go. The recorder now
holds a refusal that closes its connection to having written nothing. There are 11 new probes, which makes 43.

"Usual" is all of those faults but twins and addresses that are traded between roles. `faults.py` adds corrupted disks. The counts of faults include rescalings.

| build | seed | faults | how many | operations | result |
|---|---|---|---|---|---|
| `d5af664` | 27001 | Usual. | 31 | 62,078 | `XX000` for reads on a node with a wrong clock (P47). On the next build it was `40001`. Loads there got `42501`. |
| `301d415` | 27002 | Twins, moves, traded addresses, old and wiped disks, cuts, kills. | 25 | 48,634 | passed |
| `301d415` | 27003 | Clocks, wrong stores, overload, cuts, kills. | 13 | 53,874 | passed, but that the new checker did not yet expect `28000` for a revoked role |
| `301d415` | 27004 | Usual, with long snapshots. | 24 | 65,131 | passed |
| `301d415` | 27005 | Old and wiped disks, twins, moves, clocks, and wrong or failing stores. | 33 | 95,917 | passed |
| `301d415` | 27007 | Three flooding writers, with full disks and the store cut off. | 4 | 23,643 | **A-21 and A-22** |
| `301d415` | 27008 | Usual. | 25 | 65,565 | passed |
| `301d415` | 27010 | Begun on `d69194e`, killed and upgraded under load; then `faults.py`. | 27 | 54,075 | passed |
| `301d415` | 27011 | `faults.py`, hurried. | 47 | 46,720 | passed |
| `301d415` | 27012 | A delta budget of 64 MB, and the store away for 130 s. | 1 | 45,824 | passed |
| `301d415` | 27013 | None. | 0 | 24,124 | passed |
| `0ef8847` | 27009 | Usual, with long snapshots. | 28 | 59,087 | passed, but that the new checker did not yet expect a node that starts with a wrong clock to stop, as P63 has it |
| `0ef8847` | 27014 | Begun on `d69194e`, and upgraded after a `CHECKPOINT`; then `faults.py`. | 27 | 23,512 | passed |
| `0ef8847` | 27015 | Two flooding writers, and tiny caches. Two delta nodes were killed, and a query node cut off. | 2 | 33,936 | **a `CHECKPOINT` had no answer in 180 s** |
| `96e334d` | 27016 | Usual, for two minutes. | 16 | 28,986 | passed |
| `96e334d` | 27017 | Usual, for two minutes, with tiny caches. | 18 | 35,873 | passed |

That is 16 runs, 321 faults and 766,979 operations. **In none was an acknowledged write lost, or an answer stale or wrong.**

The first two runs had the clients and faults of the earlier review, without racing DDL, idle cursors, wrong stores and overload. With `--sabotage` (seed 27006) the checks
noticed every planted fault: lost, doubled, refused and resurrected rows, a value in the wrong column, a read after a `REVOKE`, a stray object and a dead node.

The 32 older probes passed on `d5af664`. All 43 passed on `0ef8847`, and on `301d415` but for the two corrections below.

A second auditor made the last two runs, on five cores. Neither dealt a wrong clock or had a flood, so they say nothing of run 27015's `CHECKPOINT`. Beside them 24 of the probes ran on
`96e334d`, and passed: most of those of SQL, all of security, and some of snapshots, disks and objects. The others were left out for lack of time, those of memory and timing among them.
That auditor also tried to break the latest fixes, and found K-40 and K-44. K-41 to K-43 and K-45 to K-47 had been seen before, and now have cases.

| | what was found | afterwards |
|---|---|---|
| A-20 | A snapshot of a role that is no superuser failed with `40001` once its table had been dropped or swapped (P18). The fix of X-13 had caused it. It was found by comparing the documents with the frozen list. | Fixed, but for A-23. |
| A-21 | A delta node whose own chunks filled its disk stopped reading the log, so it never learned that they had been folded, and stayed `starting` (P58). The fix of F-9 had caused it. | Fixed, unless every replica of a tablet is in that state. |
| A-22 | A delta node that restores a large checkpoint onto a full disk passes its `--memory` (P67). | Open. |
| A-23 | What is left of A-20: the snapshot still fails if any right has been revoked too, however unrelated. | Open. |

Each has [a case](../tests/bugs/log/audit.py). **The `CHECKPOINT` of run 27015 has none, and is not explained.** Writes had been refused for about 100 s before it, a restarted delta node
was still lagging, and the machine's load was up to 140. A simpler flood with the same restarts and delta settings did not repeat it: `CHECKPOINT` took 17 s, and 22 s on `d69194e`.

Two older probes changed. `statements` expected an upsert that its version voids to return the stored row, on which the documents were silent; by P39 it now must return none.
A fix had let `a_query_is_right_or_out_of_memory` accept `53000`. Such a query is now run again alone, and must then be right or fail with `53200`, as before.
The new probe of P70 at first counted objects after the statement `CHECKPOINT`, and failed with 603 for 300 tables. The promise is about the cluster's own checkpoints, so it now counts after those.
The second auditor found both older probes as strict as before. But the checkers excused any `42501` while a clock was wrong, and now excuse only the store's refusal. No run has met that rule yet.

This round had no virtual machines, so no unsynced write was dropped. It did not run `silt chaos`, the simulation, the differential tests, or the cases of `tests/bugs` as a whole.

## The first six rounds

**Later reviews broke several promises** that these rounds found kept, with requests and faults that they did not include.

They were done on 4 and 5 January 2027, by six auditors. The third round followed much rewriting, and was repeated
with new seeds after each of its findings was fixed.

| round | on the build of the commit | runs | operations | faults | probes |
|---|---|---|---|---|---|
| 1 | "Bound the parser's backtracking, and fail only the query if printing a row panics" | A to H | 793,077 | 304, and 44 rescalings | found most of the findings |
| 2 | "Journal the storm: its design, planted bugs and long runs" | I and J | 183,130 | 37 | 13 of 14 pass; `passwords` fails |
| 3, first pass | a build from before both fixes below | K and L twice; M, N and O | 1,122,998 | 435, and 84 rescalings | found 8 |
| 3, second pass | "Start an UPDATE or DELETE over if another has changed its rows' keys" | K to O | 1,026,020 | 289, and 56 rescalings | found 9 |
| 3, last pass | "Fail a transaction whose snapshot cannot be pinned, before its client relies on it" | K to O | 941,598 | 275, and 56 rescalings | 22 of 23 pass; `passwords` fails |
| 4 | "Give each idea its crate, and move the tools and the whole-system tests apart" | P to Y | 2,822,477 | 859, and 132 rescalings | 25 of 27 pass; `passwords` fails, and another found 10 |
| 5 | "Rewrite what stopped an independent reader of the documents" | Z1 to Z4 | 256,189 | 196, and 47 rescalings | all 27 pass |
| **6** | four builds, [listed below](#the-sixth-round) | AA to AG | 983,772 | 351, and 74 rescalings | found 12 and 13; all 32 then pass, two after they were corrected |

**In none of these runs was an acknowledged write lost, or a query's answer stale or wrong.** There were thirteen [findings](#findings), and all thirteen are fixed.
The worst is the eighth: an `UPDATE` or `DELETE` could skip a row that it should have changed. The last two were wrong answers that needed no
fault, in rare combinations of new features.

Their evidence is about builds up to "Bound the queries that wait for the store, as well as those that use the cores". Much is [still unaudited](../docs/promises.md#not-tested).

## The runs

A to D, I and J ran on nine virtual machines: three log, two delta and two query nodes, the store's emulator, and the clients. A
**power loss** kills the process and drops its unsynced writes. "Everything" is all eight servers, a role at a time,
within two seconds. E to H ran on one busy machine. *Hurried* runs fold every second, checkpoint every two, and split
tablets at 20,000 rows.

| run | faults | seconds | ok | refused | unknown |
|---|---|---|---|---|---|
| A | 13 power losses: everything 4 times, all log nodes 2, one log node 4 (each in turn, so the leader too), delta nodes 2, a query node 1. | 330 | 142,614 | 1,286 | 70 |
| B | 19 partitions, 5 of them one-way: the leader in a minority, no majority, single links, roles from each other, the store for 30 s. Also 10% packet loss, the log's clocks two hours ahead and back, and both delta nodes paused. | 365 | 144,025 | 1,250 | 12 |
| C, hurried | 5 full disks: the leader's, a delta and a query node's, all three log nodes', the store's. 6 power losses, of all log nodes or everything: 5 with log disks held to 150 operations a second, and in one a log disk was wiped too. The leader paused. A log machine destroyed, and replaced by an empty one. | 370 | 138,090 | 1,193 | 38 |
| D, hurried | With slow log disks, 40 power losses at random: all log nodes 12 times, one 4, both delta nodes 12, both query nodes 5, the store 7. Also 7 one-way partitions. | 420 | 87,659 | 928 | 87 |
| E | None. | 330 | 89,917 | 307 | 0 |
| F | Two at a time: 31 pauses, 17 kills, 13 wiped and 15 corrupted disks, 20 store outages. 18 rescalings. | 330 | 62,131 | 904 | 182 |
| G, hurried | The same, with three delta nodes: 28, 21, 20, 22, 21 and 26. | 330 | 60,750 | 1,081 | 248 |
| H | A delta budget of 64 MB, and the store away for 130 s. | 200 | 59,694 | 611 | 0 |
| I, hurried | 14 power losses, 11 of them with slow log disks: everything twice, all log nodes 4 times, one log node 3, delta nodes 3, both query nodes 1, the store 1. 6 partitions: each log node in turn cut one way from all query and delta nodes, then in a minority with one of each. | 320 | 80,178 | 740 | 45 |
| J | 10 partitions: each log node, then two, cut from all query and delta nodes; each from the delta nodes alone; 2 minorities; no majority. 7 power losses: everything twice, all log nodes twice, each log node once. | 330 | 101,223 | 912 | 32 |

The checker passed every run but D, which it failed for finding 7 alone. Most refusals were asked for: transfers
that conflict, sequences that skip, and connections to a node that was killed. I and J used the same workloads and
checker as before, with `--seed` 1223 and 1231. Each was run once.

### The third round

These are the last pass's runs. N ran on nine virtual machines as above, with no latency in the store; the others each on
one of 8 cores. K, L and N had log segments of 100 kB, and a checkpoint every second or two.

| run | faults | seed | seconds | ok | refused | unknown |
|---|---|---|---|---|---|---|
| K, hurried | Two at a time: 36 pauses, 18 kills, 21 wiped, 16 corrupted and 15 rolled-back disks, 18 store outages. Every delta node wiped at once, 5 times. 29 rescalings of query nodes, and 7 of delta nodes. | 3206 | 390 | 176,717 | 1,547 | 332 |
| L | The same: 29, 17, 16, 13, 19 and 22; once; 20 and none. | 3207 | 390 | 222,983 | 1,586 | 315 |
| M | None. | 3204 | 330 | 171,160 | 397 | 0 |
| N, hurried | 8 partitions: each log node in a minority, two cut one way, no majority, query nodes from each other, delta from log, the store. 3 pauses of a whole role. With slow log disks, 15 power losses: everything twice, all log nodes 9 times, each alone once, both delta nodes once. Then all log disks full, and both delta disks. | 3203 | 450 | 253,286 | 1,479 | 66 |
| O | A delta budget of 64 MB, and the store away for 130 s. | 3205 | 220 | 111,101 | 629 | 0 |

The checker passed all five, and all five of the second pass. In the first pass it failed every run that had `tokens`, for
finding 8 alone. In the first two passes N had no partitions; in the second, a query node's and the store's disks were full too.

In the last N, each of the 36 times that a log node lost power, it was writing over a recycled segment. That takes a small
`log.retention_bytes`: without it, in the second pass, it was 3 times of 42.

### The fourth round

This round followed changes to shared loads, flow control, the balance of delta nodes, stored formats, query memory and SQL functions.

P, Q and R each ran on **three clusters at once, of 13 virtual machines each:** three log, three delta and five query nodes, the
emulator with its usual latency, and the clients. The three met the same faults at the same moments, and the totals above count a
fault once for each cluster. They differed in their settings:

1. Hurried, with log segments of 100 kB.
2. The defaults, with snapshots that stay open for five minutes.
3. Hurried, with a cache of 48 MB and only two key indexes open at a time.

The other runs were each on one machine of 8 cores, with faults two at a time. S and T were run twice, with different seeds.

| run | faults | seeds | seconds | ok | refused | unknown |
|---|---|---|---|---|---|---|
| P | 21 power losses: all log nodes 4 times, one 3, all delta nodes 3, one 5, three query nodes 2, the store 4. 17 partitions, 6 of them one-way, and 6 pauses. | 4100 to 4102 | 450 | 692,426 | 13,151 | 199 |
| Q | With slow log disks, 26 power losses: all log nodes 5 times, one 6, all delta nodes 3, one with its disk wiped 4, all query nodes 4, the store 4. 9 partitions and 3 pauses. Three times each, 10% packet loss and a log clock two hours ahead and back. | 4200 to 4202 | 420 | 438,800 | 12,567 | 697 |
| R | Everything lost power twice, and one log node once. One delta link was held to 150 Mbit/s. A log machine was destroyed and replaced; a delta machine, and then two query machines at once, were destroyed for good. The second cluster also loaded 128 million rows. | 4300 to 4302 | 330 | 429,058 | 10,345 | 372 |
| S, hurried | 265 pauses, kills, store outages, and wiped, corrupted or rolled-back disks. 45 rescalings of query nodes and 26 of delta nodes. | 4110, 4210 | 420 | 298,918 | 4,839 | 707 |
| T | 252 of the same, and 52 rescalings, with long snapshots. | 4111, 4211 | 420 | 310,385 | 3,834 | 719 |
| U | None, with five query and three delta nodes. | 4112 | 420 | 318,405 | 3,313 | 0 |
| V | A delta budget of 64 MB, and the store away for 130 s. | 4113 | 220 | 88,613 | 564 | 0 |
| X, hurried | Begun on `1ec471a`, and upgraded after a `CHECKPOINT` while the clients went on. Then 28 faults as in S, and 5 rescalings. | 4120 | 200 | 104,250 | 1,040 | 106 |
| Y | The same, but the old nodes were killed without a `CHECKPOINT`. Then 28 faults and 4 rescalings. | 4121 | 200 | 88,453 | 643 | 73 |

The checker passed every run but R. **It failed all three records of R for 97 requests that had no answer in 120 s,** and for nothing
else. Every one of them was sent to a query machine that was destroyed for good, so there was nobody to answer. The client's
keepalives do not apply while it has unacknowledged bytes, and it sets no `tcp_user_timeout`. We take this for a gap in the client.
It now breaks a connection whose other end has acknowledged nothing for 12 s, and run AG of the sixth round repeated those losses. Those clients were stuck for R's last seconds, and the last reads came after them.

No log that we kept from P to R shows a panic. One shows a stall: in R, a `CHECKPOINT` took between one and two minutes during the large load.
The logs of R's destroyed machines are partly lost.

### The fifth round

This round followed rosters and replica groups, hedging, warming from peers, the shortcuts that keep a query's cost down, look-ups by
single pages, the memory limit, flow control, and roles, passwords and TLS. Each run was made once, on a new seed. A trial of the
scripts on a slightly earlier build passed too, and is not counted here.

Z1 to Z3 each ran on one busy virtual machine of 8 cores. They began with seven query nodes, and `faults.py` rescaled them to 5, 7 or 10
in place of its usual 2, 3 or 4. Z4 ran on four machines. Three of them each had a log node, a delta node and two query nodes, and the
fourth had the store and the clients. It used a password, and TLS between nodes and from clients.

| run | settings and faults | seed | seconds | ok | refused | unknown |
|---|---|---|---|---|---|---|
| Z1, hurried | `silt.hedge` and `silt.distribute` were `always` (`feeds` and `tiles` vary the second), and `rosters.group_nodes=2` gave up to six groups. 70 pauses, kills, store outages, and wiped, corrupted or rolled-back disks. 16 rescalings of query nodes and 6 of delta nodes. | 5201 | 330 | 43,169 | 3,847 | 216 |
| Z2 | Up to four groups, long snapshots, and the large table described below. 74 of the same faults, and 14 rescalings. | 5202 | 360 | 73,154 | 3,266 | 202 |
| Z3, hurried | A cache of 48 MB, and `--memory 1GiB`. 40 of the same faults, and 11 rescalings. | 5203 | 220 | 56,198 | 2,371 | 165 |
| Z4, hurried | 11 power losses: all three machines twice, two once, and one three times, once with its disks wiped. One machine paused for over 25 s. | 5209 | 300 | 70,976 | 2,380 | 245 |

The checker passed all four, and no log that was kept shows a panic. Most refusals are the `waiters` that give up on purpose. In Z4, work
stopped for 14 to 17 s each time that two or three log nodes lost power, because one machine was kept off that long, and
[a log node that starts waits for both others](../docs/architecture/log.md#running-it). It also stopped during the pause, because each client soon picked a paused node.

Ten runs of `silt chaos` (seeds 52010 to 52019, of 4 to 10 minutes) passed too, with 1,308 faults and 572,805 acknowledged requests.

Three further checks were made without the recorder. Their scripts are not in the repository.

- **The shortcuts.** The audit's tables are too small to be pruned. So Z2 also rewrote a table of 2.6 million rows, and a small
  one that joins it. Within one snapshot, a query with the shortcuts on was compared with the same query on one node with them off.
  All 1,375 pairs agreed: 422 top-k, 454 joins, 238 distinct counts and 261 look-ups by key. This compares Silt with itself.
- **Ways in.** Eleven logins without the right were refused, and so were a wrong password and a connection without TLS from another machine.
  A role tried 81 statements beyond its privileges, through subqueries, views, `RETURNING`, `COPY`, DDL and role changes. Of those, 68 gave `42501`, and
  the rest failed as unsupported or invalid. A role with `CREATEROLE` could not become a superuser. The RPC ports refused plain text, a client
  with no certificate, and one from another authority.
- **Memory.** Two query nodes of 1 GiB were sent 48 greedy queries, eight at a time. Six were answered, rightly, and the rest failed with `53200` or `54000`.
  The nodes peaked at 876 MiB, and answered a modest join afterwards.

This round also read the changes to existing fault tests since the fourth. None loosened a limit or changed a seed. One is
narrower: the last check of `a_query_is_right_or_out_of_memory` now finds a smaller leak than before, but on one node only, and no longer requires
a query to succeed afterwards.

That requirement has since been restored, but with a join of 100,000 rows, since the original 200,000 never fitted. **The probe then failed once, at its older check.**
Other queries held 34 MiB just after the last greedy one had failed. That was a leak, which has since been
[found and fixed](unnoticed-changes.md#memory). That probe passed in the sixth round.

### The sixth round

This round followed tables with no primary key, sequences, `MERGE`, schemas, temporary tables, loads and new types. Underneath, it followed the feed from
followers, compressed entries, a reordered ReadIndex, new flow control and rebuilds, memory limits for delta nodes and log nodes, and the refusal of
queries under overload. It added the last seven workloads and five probes. It used four builds, all of the optimised development profile:

1. "Slow writers gradually, and hold delta nodes and log nodes to their memory limits".
2. "Keep the hidden key out of the JSON of an UPDATE's target row", before that commit was rebased.
3. "Let a scalar subquery with no row be null to the passes that unnest subqueries".
4. "Bound the queries that wait for the store, as well as those that use the cores".

AA to AD ran on one busy machine, and AE on a virtual machine of 8 cores. Their delta nodes had 1 GiB, and their faults were those of `faults.py`.
AF and AG each ran **two clusters at once on 12 virtual machines:** three log, three delta and four query nodes, the store, and the clients. One cluster
was hurried, recycled its log, read the feed from followers, and gave its log and delta nodes 1 GiB. The other had the default settings and long snapshots.
The total above counts a fault once for each cluster. Each run was made once.

| run | build | settings and faults | seeds | seconds | ok | refused | unknown |
|---|---|---|---|---|---|---|---|
| AA, hurried | 1 | 63 faults and 14 rescalings. | 6002 | 240 | 97,921 | 2,879 | 316 |
| AB | 1 | The feed from followers, and long snapshots. 51 faults and 13 rescalings. | 6003 | 240 | 67,032 | 3,594 | 323 |
| AC, hurried | 2 | The feed from followers, and overloaded query nodes, which refused 329 queries. 70 faults and 20 rescalings. | 6004 | 300 | 137,372 | 5,540 | 502 |
| AD | 2 | A delta budget of 64 MB, and the store away for 130 s. | 6006 | 200 | 97,208 | 2,596 | 0 |
| AE, hurried | 3 | 90 faults and 27 rescalings. | 6110 | 360 | 197,551 | 5,291 | 514 |
| AF | 3 | 18 power losses: all log nodes 3 times, one 4, all delta nodes 3, one with its disk wiped 4, all query nodes 3, the store 1. 7 partitions, 3 of them one-way. 5 pauses, 3 of them of a query node for 13 s. | 6120, 6121 | 390 | 208,551 | 10,500 | 522 |
| AG | 4 | A delta node's link held to 20 Mbit/s. Everything lost power, with slow log disks. 2 partitions and a pause. A log machine was destroyed and replaced; a delta machine, and then two query machines at once, were destroyed for good. | 6130, 6131 | 270 | 138,300 | 6,979 | 281 |

The checker passed every record. In AG no request went unanswered, which is what R had failed for, and the slowest took 24 s. When two of its four query
machines were destroyed, the clients stalled for 12 to 15 s, and were slow afterwards, because they went on trying those addresses.

In AD, the small tables' writers were slowed and refused too, towards the end of the outage. That is allowed once the budget is nearly full, but it did
not happen in H and O. The new workloads write more; whether that or the new flow control is the cause was not established.

`silt chaos` passed with seeds 61101 to 61104 on build 3 (35 minutes in all, with 726 faults and 419,097 acknowledged requests), and with seed 61001 on build 2. A
first start of seed 61001, on an earlier build, ended after 67 s because a paused node got `SIGHUP`, at the moment when the shell that had started it exited.

All 32 probes ran on build 3, and 30 passed. These are the other two:

- `a_snapshot_is_paused_in_its_first_query` found its query over before the pause. The query is now ten times as long, and the probe passed.
- `a_delta_node_has_more_indexes_than_descriptors` found a regression. That build sized its cache of open indexes by the limit on open files that it had at its
  start. When the probe lowered the limit, the node ran out of descriptors, and did not recover in 100 s. The change was taken back, and the probe is as it was.

This round also read the changes to existing fault tests since the fifth. None changed a seed or dropped a check, but two are not plainly as strict.
`memory_limit.rs` allows 80 threads in place of 64, for a new pool. The benchmark's `rescale` run now kills a leaving node as soon as it drains, where
it used to wait for up to 4 s and could miss it; so a kill late in a drain is no longer tried there.

## The evidence of the first six rounds

"Kept" is as of the sixth round, which repeated every workload and probe. Where the only evidence is from A to Z4 or without the recorder, it
is as of that evidence. A † marks a promise that a bug which is still open breaks: see [the verdicts](../docs/promises.md#the-verdicts).

### Writes and reads

| promise | evidence | kept in those runs |
|---|---|---|
| An acknowledged write survives any crash, pause or cut. | All runs. Each ends by reading every table. | yes |
| A query sees every write acknowledged before it began, on any node. | Every read of seven workloads; each operation picks its node at random. | yes |
| It also sees all that an earlier query saw. | The same reads. | yes |
| A query reads one snapshot of all tables, and a transaction is atomic across them. | `feeds`, `bank` and `tiles`, on one node and spread over several. | yes |
| One live version of a key; nothing deleted comes back, through folds, compactions and splits. | `feeds` against a plain map. In C one leader alone swapped in 560 folds and 127 compactions; in I, 549 and 103. In C, G and I the large table split from 1 tablet to 8. | yes |
| Adding, removing or losing nodes loses and duplicates nothing. | F, G, K and L for query nodes, and K for delta nodes; losses in all the others. | yes |
| What was refused or rolled back leaves no trace. | Each attempt writes a receipt, and each list item is unique. | yes |
| A resend has no effect; a skip is `55000`; a rollback uses no number; `previous_sequence`. | `feeds`, `statements`. | yes |
| A resend is acknowledged. | `feeds`, `statements`. | yes, since (1) |
| An upsert replaces the row, the last change wins, and `_deleted` deletes. | `feeds`, `statements`. | yes |
| A partial upsert keeps the other columns, whatever races with it. | `cells`. A probe does it to 300,000 rows at once, among updates of them all. | yes |
| `UPDATE` and `DELETE` are atomic and lose nothing. Alone, they never fail because of writers or folds. | `lists`, `tokens`: in M, none of 11,142 racing updates failed. In a probe, 11 clients send 6,173 statements to a table of millions of rows that is folded, altered and split. Three more probes race changes of keys. | yes, since (8) |
| If the node of a statement that makes others wait is lost, they go on within 2 s. | A probe pauses it, then kills it: writers waited 1.8 to 2.0 s. | yes |
| `RETURNING` is true, and `ROLLBACK TO` leaves no trace. | `tiles`, `tokens`, `statements`. | yes |
| Reused aggregates and shared plans change no answer. | `tiles`. M reused 146,560 summaries, and in every run at least half of the explained tiles reused one. A probe changes what a name means under a plan, in eight ways. | yes |
| Files hold what was written. | A probe: 12 types in 4 distributions, folded twice, then read and filtered from a cold cache. | yes |
| Row counts are true. | `feeds`, `lists`; the probe's counts add up to its table. | yes, since (3) † |
| A transaction sees its own writes. | `feeds`, `statements`. | yes |
| A change with a lower version is ignored, deletes included. | `versions`, `statements`. | yes |
| Schema changes are online, and ordered with writes. | `shapes`, `statements`. | yes, since (4) |
| `REPEATABLE READ` reads one snapshot. | Read again every 2 s in all runs. | yes |
| That snapshot lasts five minutes. | 311 s in M. 310 s in N, through all its partitions and pauses, and power losses of all log nodes and of both delta nodes. A probe pauses its node for 300 s, through folds, `TRUNCATE`, and both delta nodes wiped twice. | yes, since (5) and (9) † |
| Arithmetic never wraps. | 19 lines of `statements`. | yes |
| A function means the same on constants, on the delta, on files and on other nodes. | A probe, with 79 [expressions](../tests/audit/probes/expressions.txt) on four rows. Compared once with PostgreSQL 15, 315 of the 316 answers agreed; the other is a documented difference. | yes |
| A query that outgrows its memory spills or fails with `53200`, and gives the memory back. | A probe. | yes, since (10) |
| Hedges, replica groups and warming change no answer. | Z1, in which over 86,000 hedges won, and over 16,000 blocks were warmed from peers; Z2 to Z4. | yes |
| Kept layouts, pruned blocks, top-k over groups and look-ups by page change no answer. | Without the recorder, in Z2. At least 181 top-k queries were settled by their first groups. | yes |
| A query node stays within its `--memory`. | By `VmHWM`: at most 1,794 MiB of 2 GiB in Z1 and Z2, and 842 MiB of 1 GiB in Z3; 48 greedy queries. | yes, since (11) † |
| An insert into a table with no primary key adds exactly one row, however it is retried or resent. | `heaps`; a probe that loses nodes during loads. | yes |
| A hidden key is never shown. | `keys_and_loads`. | since (13), except that `UPDATE`, `DELETE` and `MERGE` can name `_silt_row` |
| `ADD PRIMARY KEY` loses no concurrent write, and is enforced. | `heaps`, `keys_and_loads`. | yes |
| A sequence gives no value twice, and a generated key never replaces a row. | `serials`, `keys_and_loads`. | yes |
| `MERGE` is atomic, and is checked again, absent keys included. | `merges`, `keys_and_loads`. | yes |
| Tables and views are swapped atomically, and `LOCK` notices other writers. | `swaps`, `heaps`, `keys_and_loads`. | yes |
| A temporary table is private, and goes with its connection or its node. | `temps`, in which 11 connections of AF were told that they had lost theirs; two probes. | yes, since (12) |
| A load is one commit or none, with one row a key. A raced bulk load fails with `40001`. | `loads`. A probe kills and wipes a node during each of 11 loads of 800,000 rows. | yes |
| An export is one snapshot, and never overwrites. Both are only for superusers, and allowed locations. | `loads`, `keys_and_loads`. | yes |
| Times, intervals and arrays are stored as written. | `kinds`. | yes |
| An overloaded node refuses queries with `53000`, writes nothing for them, and recovers. | AC; a probe. | yes |
| Delta nodes and log nodes stay within their `--memory`. | A probe fills two delta nodes of 1 GiB until writes are refused, and wipes both: at most 803 MiB. At the end of AA to AF, no node of 1 GiB was past 834 MiB. | yes † |

### When things break

| promise | evidence | kept in those runs |
|---|---|---|
| A node with an empty, old or damaged disk catches up before it votes or answers. | C, F, G, K, L. A probe puts a write on two log nodes, rolls one back and keeps the other away: queries get `40001` until it returns. | yes |
| The cluster recovers by itself from a power cut, and a paused node rejoins. | A to D, F, G, I to L, N: nothing was done but to start the processes. | yes |
| Three empty log disks over a bucket refuse to start. | A probe. | yes |
| A full disk stops a log node from acknowledging. | C, N: it exits, and rejoins when it is started again. | yes |
| A dead log machine can be replaced under load. | C, R and AG, at the same address. | yes |
| A damaged or missing object fails the query, or does not change its answer. | A probe: a base file with a flipped bit, cut short, and deleted. | yes |
| Over budget, writes get `53000` and write nothing. Other tables go on, and it recovers. | H: 140 refusals, and O: 395, all of the heavy tables' writers. In AD the others were refused too, after about 100 s. A probe, which also gets `54000`. | yes |
| With the store away, writes and warm queries go on. | B, H and O: the small tables had no gap of over a second. | yes |
| Losing one node stops work for under 3 s. | When a log node lost power, at most 1.5 s in A and J, and 1.7 s in I. In J, 2.0 s on the majority's side when the leader was cut off. This load is light, and the third round did not time it. | yes; see (6) for partial cuts |
| A commit in doubt is `40003` or a broken connection, never a refusal. | All runs. A probe cancels one, and times one out. | yes |
| A valid request fails only with a documented code. | Every error in every run. | yes |
| No request waits forever. | Without a leader they fail in 10 to 12 s; `CHECKPOINT` without a store, in a minute. In I, J and N nothing took over 11 s. | yes, since (7) and (10) † |
| A reader that gives up does not hold up those that share its load. | `waiters`, in P to Y. | yes |
| Delta nodes can be added, drained and lost for good during a load, and tablets move to the new ones. | A probe, during a load of 18 million rows; R and S. | yes |
| A delta node on a slow link slows a load, and does not rebuild itself in a loop. | R, with a load of 1.3 million rows a second. The load was throttled twice, for under 10 s. Each time the leader then measured just under the 8 MiB/s that it waits for, and went on. The node rebuilt itself 4 times in 70 s, and no more after the load. No row was lost. | not shown; this link hit the documented limit |
| A delta node's open files are bounded. | A probe: 640 key indexes under a limit of 400 descriptors. S, and the third cluster of P to R, kept two open. | yes |
| A newer build reads the data of `1ec471a`. | X and Y, whose clients and checker span the upgrade. | yes |
| No input takes a node down, or reads its files. | `statements`, and 51 hostile statements tried once: deep nesting, huge lengths, absurd options. | yes |

### The interface

| promise | evidence | kept in those runs |
|---|---|---|
| Every type, as text and binary, and through `COPY` in three formats both ways. Errors name table, column and row. | A probe. | yes |
| Pipelining, cancellation, psql's `\d` commands. | A probe. | yes † |
| `up`, `status`, `scale`, `start` without a quorum, `down`; SIGTERM drains; the HTTP endpoints; `silt node`. | A probe; A to D. | yes |
| `CHECKPOINT` folds even with folding off; the system tables; the settings. | `statements`. | yes |
| The emulator syncs what it acknowledges, and has its counters and faults. | 13 power losses in A, C and D, and 5 in I and J; probes. | yes |
| Only loopback is trusted; passwords give `28P01` and `42501`. | A probe; Z4; the ways in that the fifth round tried. | yes, since (2) |
| A `REVOKE` holds on every node at once, and at a commit. | Without the recorder: none of 180 prepared reads on three nodes succeeded after one, in `REPEATABLE READ` too. | yes |
| Nodes accept only certificates of their own authority, and will not listen beyond loopback without them or `--insecure`. | By hand. | yes |

## Findings

| | what was found | afterwards | probe |
|---|---|---|---|
| 1 | A resend failed if its first sending made one of its statements fail: `ADD COLUMN` gave `42701`, and an `UPDATE` of a key `23505`. | Fixed. | `statements` |
| 2 | There are no roles or passwords. Any machine that reaches the port is let in. | Fixed: see [security](../docs/security.md). | `passwords` |
| 3 | `DO NOTHING` and `UPDATE` counted a change that a `version_column` ignores. | Fixed. | `statements` |
| 4 | A table under a view could not be renamed. | Fixed. | `statements` |
| 5 | A snapshot was lost, with `40001`, if its query node was paused or cut off for several seconds, or if both delta nodes restarted. | Fixed for a pause or cut by the second round, and for the restart by the third, within [limits](../docs/sql.md). | the three named `a_snapshot_outlasts…` |
| 6 | A leader that reached its followers, but no query or delta node, went on leading. Nothing succeeded until the cut healed. | Fixed: it hands over, and clients waited 1.5 to 3.1 s. Cut from the delta nodes alone it goes on leading, and work resumed after 3.6 s. | none; B, I and J |
| 7 | `CHECKPOINT` waited for as long as ordinary folds kept the runners busy: 100 s in C, and over 120 s in D. | Fixed: at most 9.1 s in I, faults included. | `a_checkpoint_returns_while_writes_go_on` |
| 8 | With no fault, a lone `UPDATE` or `DELETE` skipped a row whose key another statement changed meanwhile. Its count was true, but of 300 increments only 71 were made. | Fixed. | `an_update_follows…`, `a_delete_follows…`; `tokens` |
| 9 | If a node was paused early in a snapshot's first query, that query could be answered although the snapshot was not pinned. It was then lost, with `40001`, when both delta nodes restarted. | Fixed. | `a_snapshot_is_paused_in_its_first_query` |
| 10 | With no fault, an aggregate that runs short of memory can hang with every thread asleep, until it is cancelled or times out. With `engine.memory_bytes` at 200 MB, `count(DISTINCT x)` of 3 million rows hung three times of three, and two of three at `1ec471a`. With the default memory, 15 such queries of 45 million rows all finished. | Fixed. It matched [a deadlock in DataFusion](https://github.com/apache/datafusion/issues/24883) that version 55.3 has: when two inputs of a `RepartitionExec` spill at once, its reader waits on the wrong file. | `a_query_is_right_or_out_of_memory` |
| 11 | A query node whose cache of 48 MB could not hold its files grew to 6.7 GB in eight minutes; with the default cache it peaked at 0.9 GB. On one machine it reached 3 GB in 100 s, at `1ec471a` too, and 1.1 GB with a cache of 128 MB. | Fixed. Each scan held its own copies of small files, which are [now bounded](one-memory-budget.md#what-the-backstop-found). With the same cache and a [limit](../docs/architecture/memory.md) of 1 GiB, nodes peaked at 842 MiB in 220 s. | none; P and Z3 |
| 12 | A temporary table with `ON COMMIT DELETE ROWS` kept the rows of a bulk load. | Fixed: such a load goes through the log. | `keys_and_loads` |
| 13 | In an `UPDATE`, `DELETE` or `MERGE` of a table with no primary key, `row_to_json` of the target's row included the hidden key. | Fixed. | `keys_and_loads` |

The first round found 1 to 7, the third 8 and 9, the fourth 10 and 11, and the sixth 12 and 13. The third also saw something on which the documents are silent: an
upsert that a `version_column` ignores returned the row as it stood. The sixth saw another: with a `SERIAL` key and a `version_column`, an `INSERT` whose
generated key has a remembered delete of a higher version is acknowledged, and adds no row.

Apart from the audit, [one chaos run hung](chaos-and-fuzzing.md), with no wrong row. A bug that fits is fixed, though the cause
is not confirmed. Neither the fourth nor the fifth round, nor their 26 chaos runs, saw that hang again. Small query nodes once
[ran out of memory](two-hundred-nodes.md#elastic) when a large fleet shrank. None did in [a later run](morning-rush.md#elastic), with a memory limit and larger nodes.

To show that the checker can fail, a whole cluster's disks and store were once put back by two seconds under the recorder. It reported 165 lost or stale reads. When rows
were duplicated, deleted and changed behind the clients' backs, it reported nine kinds of violation.

## Counts behind the verdicts at `89f9c351`

[The verdicts](../docs/promises.md) name their evidence. These were its particulars.

- **P65.** 32 copies of a real cluster's bucket, most taken during faults, each had exactly the rows of the transactions that it records.
- **P80.** A joiner that the store refused every file was given work after 120 s, and a leaver whose share nobody loaded exited after 90 s.
- **P108.** Some forty statements, tried once. They found [A-202](bugs/a-202-a-strangers-table-opens-the-past.md), which is fixed.
- **P111.** Fifteen restores under load had whole transactions, and old log nodes that woke stopped with the reason. No old delta or query node was woken.
- **P112.** Four loads on PostgreSQL, MariaDB and MySQL, whole and in shards, were right at 3,200 reads through faults of both sides.
- **P8.** The store is listed every second, and no name came to stand for other bytes.
- **P68.** `sort`, whose keys of 230 MB never brought `53200`.
