# Tests that fail now and then

One such test refuses all the work beside it. Each of these was run many times at once on four cores, until its assertion could be read.

| test | failed | cause | then |
|---|---|---|---|
| `stores::a_node_with_the_wrong_store_stops_and_writes_nothing` | 7 of 192 | The system: [R-3](bugs/r-3-a-wrong-folder-is-swept.md) and [R-4](bugs/r-4-a-port-outlasts-its-node.md). | 0 of 192 |
| `hangs::idle_cursors_give_up_the_budget_that_another_query_keeps_asking_for` | 8 of 25 | The test. It expected the first cursor to be ended, but any may go first, and one is enough. | 0 of 24 |
| `log_disks::a_log_node_with_a_full_disk_acknowledges_nothing_and_comes_back_once_it_has_room` | once, and then 0 of 60 | Not known. Its message was not kept. | |
| `memory::queries_whose_exchanges_spill_come_to_an_end` | once, and then one round of three | Probably [its limit on time](queries-that-finish.md#the-test-that-failed-once). | Not run many times. |
| The two cases of I-5 that stop Kafka Connect | 3 of 32 | Connect. At `SIGTERM` its own hook waited for ever on its web server, whose hook had failed. The case now removes the connector, and kills the process. | 0 of 32 |

The second now shows that the large query is refused first, and that some cursor was ended for its sake. A reviewer, a model, found our first replacement weaker, since any `53000` passed it. So it checks the message.

Two whole runs of the cluster tests at a load of 200 to 330 on 32 cores had one more failure each. Their causes have not been found:

- `scans::many_scans_of_the_delta_fetch_it_once` fetched 1.24 times the bytes, where 1.2 are allowed.
- `warming::a_share_larger_than_the_cache_is_loaded_once_and_hottest_first` had two misses of the cache.

## A copy that lost its marks

The case of L-130 in which a new leader spells the store's address in another way met an error once in CI, which did not keep the message. It failed once in 132 runs here, with `KeyError('Contents')`:
its copy of the store had no marks. Another 90 runs, with random pauses between its steps, showed no other error. So this is the likely cause, but not a proven one.

The case copied the store beside a running leader, started the copy, and only then moved the endpoint. In that time the leader put a new mark in the original, and began to delete the old ones.
The move cut that request off, and it was sent again, to the copy. Our first guess was that `cp` had missed the marks, but it had reported nothing.

| the set-up alone, at a load of 60 to 200 on 32 cores | failed |
|---|---|
| before | 2 of 400 |
| with the store paused from before the copy until the endpoint has moved | 0 of 400 |

Those numbers alone prove little. But the copy now has every put that the store had acknowledged, so a deletion cannot overtake one. All cases that move to a fresh copy do it that way, and two no longer need to
check that the cluster was idle. The system had a fault here too: [R-5](bugs/r-5-an-old-copy-with-no-marks.md).

These were found by reading, and not seen to fail:

- `leader()` gave nothing, or raised, during an election. It now waits.
- A cluster used its store before that listened, and the store's proxy died at the first connection that was refused.
- Three cases copied the folders of nodes that ran, or that had only just been sent `SIGSTOP`.
- One case gives a node 15 chances to be elected. If others win them all, it raises `MissedTrigger`, the only exception after which a case is set up again. The `RuntimeError`s that are left report a control, a tool or a
  fixed set-up that failed, and fail the run.

Two cases of L-130 gave up if the leader changed, and at first we made that a missed trigger too. A reviewer, a model, saw that this could hide lost rows. They now go on, and held in 48 runs of 48 with the stalls below.

## A hunt on a busy machine

The load was 60 to 340 on 32 cores. A stall stopped all of a case's processes for 0.3 to 2 s, about every 12 s, which often causes an election.

| cases | runs | failed |
|---|---|---|
| 84 that move stores or cut links | 420 | none |
| 472 others that take ten seconds or more | 797 | a twin history |
| 166 of the newest | 978 | none |
| 839 of those that take two to nine seconds | 839 | none |
| 142 of the store, the log and the disks, with stalls | 426 | one of A-273. Eight more gave up since the leader had changed, as above. |

- **The twins of Y-53** differed in whether an insert had the position of the commit before it. It does unless PostgreSQL has logged something else in between. Each script now begins with a write to the catalog, so it never does.
  That failed in 1 run of 2, and then in 0 of 5. The other twins held in 35 of 35.
- **The case of A-273** waits 150 s for a dead delta node to be given up, which takes 60 s of one leader. The stalls made eleven elections. Nothing was changed: the wait begins again with each leader, and the case allows for one.
- **`rows_copied`** made two cases fail, and that was the system: [R-6](bugs/r-6-a-copy-counted-twice.md).

One whole run, at a load of up to 460, failed `entry_cost::open_chunks_spill_and_are_then_changed_restored_and_folded`. A delta node that had 1.2 GB to catch up on was not up after 120 s, and had logged nothing.
Checkpoints had timed out before its restart too. At a load of 145, three copies at once each passed in 64 s. So it was probably starved, but a hang is not ruled out.
In two runs of a script with the same steps, at a load of about 320, the node was up after 25 s, and after 35 s on two cores. It spilled 2.1 GB meanwhile, and some of that between any two samples, 2 s apart.

## A hang that was not only the disk's

In one whole run, `CHECKPOINT` timed out in the case of [K-201](bugs/k-201-a-hung-disk-takes-every-thread.md). It did not in 80 more runs of those steps at `8ef090ad` and `9339b63e`, so its rate is low. That run's folder was not kept.

The case was wrong. It had `strace` hang every `pread64` of the node. But any thread that has allocated a thousandth of the memory limit reads `/proc/self/statm` with that call, which no disk can hang.
In 7 runs of 70, an async thread was found stopped there, in the middle of an HTTP/2 connection's task or of a call. In one other run the node fell silent. If that task is one that a job's wait for its key indexes
depends on, the wait lasts for `fold.index_timeout`, which the case sets to an hour. With 1.5 to 1.9 GiB for the node in place of 2, such a thread was stopped in 13 runs of 30.
In one of them `CHECKPOINT` had not ended after 29 s, where 12 are usual, with one fold of 40 left, and the node was `starting`, as in the failure.

The case now hangs every read, write and sync of the files in the node's `disk` folder, and nothing else. Its workload, limits and assertions are the same. It held in 30 runs of 30 at a load of up to 250, half of them
with three copies on two cores. It fails on `1cfe6aed`, which lacks the fix.

## Checks that were made stricter

| id | now |
|---|---|
| C-39 | Fifty seeds of the simulation keep history for a day, and so does `netfaults.py --default-history`. Most cluster tests of faults run a second time with both histories. Those that count all tablets, files, jobs or requests cannot. |
| C-40 | Only a copy of a snapshot may be told that it has expired, and an expired snapshot excuses only that and absent objects. |
| C-41 | The audit's ending empties the history of queries before it drops the other tables, and bounds the number of revocations. |
| C-42 | The random pipelines set keys that do not fit again. PostgreSQL accepts one for no row only under a generic plan, so it is told to make none. |
| C-43 | The read that races a write is a test again. |
| C-44 | From data version 16, every client of the audit starts before the upgrade, and no wrong count is excused. Such a run from `1cfe6aed` passed. That from `0ea95f3a` was not repeated. |
| C-45 | The large update also runs with the default history of keys. |
| C-46 | Those fifty seeds lock whole tables, with every kind of client. |
| C-47 | The audit no longer excuses `XX001` while endpoints lead to different stores. That found [A-440](bugs/a-440-a-shuffle-in-a-copy.md). |

The runner of the bugs' cases no longer tries again after an error or a hang. Its first whole run without that showed Connect's deadlock.

## A replay that had a minute in all

The test of the checker against DuckDB failed once, after 68 s on a busy machine. It gave every tile a due time of zero, and a tile counts as unanswered a minute after it was due.
So the whole test had a minute, which nobody had meant. Each tile is now due when it is asked, and still has that minute. The test then passed in 69 s.

## A fold while folding was off

`a_small_table_stays_small_however_often_it_is_rewritten` once found another count of dead rows than it had made, with folding off. Its message did not say which, and does now. It then passed 18 times of 18
on starved cores. Reading found one way to that result: the leader's last `CHECKPOINT` request outlived its term, but its record of having met it did not. So a node that was elected again folded every table.
`paused_folds.py` shows that on the old build, and it is mended. We took that for the likely cause, and were wrong.

The case failed again on another machine, now with its figure: 1,402,349 dead rows where 1,800,000 were made. A table that is created with eight tablets gives exactly that figure, every time. Each tablet then has 112,500
keys, under `compact_live_rows`, and drops its mostly dead chunks in memory. So the table had split.

It should not have: the bold split of a first load needs 1.6 million changes, and there were 900,000. But the scheduler added the changes that the delta had applied to those that query nodes' heartbeats called
incoming. Just after a commit those are the same rows. It now takes the larger of the two. That probably also explains the eight tablets of `many_keys_cost_no_more_than_their_number` below.
The case has splits off as well, since a slow host can split by rate. We had run it only on starved cores, and should have asked for the figure's arithmetic sooner.

## Four failures after many changes met

| test | cause | what was done |
|---|---|---|
| `a_task_that_fails_is_dropped_although_its_client_is_idle` | It makes every cache small that a query may fill, so that 400 MB fail it. The Bloom filters' budget was new, and large. | That is small too. |
| H-13, a view with a join in a dump | `CREATE` now has a notice about costly reads, which the case took for an error. | That notice alone is passed over. |
| `the_tasks_of_a_spread_query_share_one_limit_on_each_node`, 2 runs of 7 | Working memory may now take a query to 1.5 times its limit, and it held 164 MiB of 128. | **Its bound is looser:** 1.5 times, where it was 1.25. That the tasks share one account is checked as before. |
| Y-41, renames and snapshots, once | A shard that had been copied from a blocking snapshot stopped to ask about a replay. No row was wrong. [Four orders of records](kafka-senders-and-stops.md#when-a-replay-is-over) cause that, and each now has a case. | We first had the case answer that question. A reviewer, a model, found that weaker, so it was undone. Three orders no longer stop the source. The case allows the fourth only if it has seen the topic be ten seconds late. |

The next run, on a machine that was again overloaded, failed `the_autoscaler_follows_the_queue_and_restarts_nothing` with history on. One of the twelve clients that swamp its node was refused with `53000`,
as admission does when a queue would take too long. That was the system's fault, and [so few clients now wait](overload-that-ends.md#a-few-clients-are-no-overload). The test is unchanged.

That run also failed `a_reader_scans_if_that_is_quicker_than_waiting_for_its_rollup`, which we had thought mended. The answer was right and took 260 ms, and the rollup was ready, with two uses.
[The rollup had answered](#a-rollup-that-needed-no-store).

## Seven failures at a load of 200

Two runs of the suites shared the machine with builds and an audit.

| test | cause | what was done |
|---|---|---|
| A-22 | Its set-up waited for 30 MB in the bucket, which compressed packs no longer reach. | It waits until a checkpoint has the last write. |
| A-822, an array that becomes null, full and null | The wait ended at the first null, and the check then saw the update after it. | A last row marks the end. |
| L-114, a replaced bitmap | Its set-up's assertion had no message. By reading, a manifest is stored before its checkpoint ends, and a checkpoint that is open at a stop is taken again at the next start. | The set-up waits for the checkpoint's end, and the assertion says what it found. |
| `a_page_in_order_of_a_uuid_or_a_text_reads_little` | Its bound was set on four cores. On 32 it read 12 of 19 blocks every time, probably because each thread reads one before any has found the limit. **That cost remains.** | The case fixes four threads. |
| `many_keys_cost_no_more_than_their_number` | It once read 36 columns of blocks. That is what eight tablets would cost, so the table had probably split. This is not confirmed. | Splits are off in these cases, and the message has the tablets and files. |
| `a_reader_scans_if_that_is_quicker_than_waiting_for_its_rollup` | The answer was right, but the read was not counted as overtaken. It passed 11 times of 11 on few cores. | See below. |
| `a_shape_that_recurs_gets_a_rollup_which_hinders_no_ddl` | That run was stopped before it printed the message. It passed 34 times of 34 on the same build, and in the next run. | See below. |

## Two tests of rollups

Reading found these ways to each failure. Neither run left enough to say which it took.

| test | cause | what was done |
|---|---|---|
| `a_reader_scans…` | The system. Before it scans, a reader asks whether the delta has its snapshot, and waits again if that call took 40 ms. So with a slow machine, or a delta that is far away, it asked until the limit of ten seconds, where it is not counted. | It asks no more once the answer was yes. With calls of 60 ms it waits under 0.3 s in a unit test. |
| | The test. After 20 s of the outage the rollup's reads fail, and after 30 s it is suspended. A reader then scans without waiting. | Both limits are ten minutes there. A read that took ten seconds is asked again, and any other must be counted. |
| `a_shape_that_recurs…` | The system. The shortest lease was 120 of the advisor's intervals, so 12 s in these tests, and is renewed after half. A pause of 6 s could drop the rollup. The next had another name, for which the test waited two minutes. | A lease is ten minutes at least, as the manual says. Only `engine.max_rollup_idle_time` shortens it. |
| | The system. A rollup that was being built when its column was dropped was remembered as too big, for 72 s in these tests and an hour by default. | One whose columns have gone is not. |

Two neighbours had the same lease. One kept asking while it wrote, and no longer needs to. The other waits for a rollup to lapse, and now takes one of any name.

## A rollup that needed no store

`a_reader_scans…` takes the store away, so that its rollup cannot read the rows that die. It gave the node a cache of 2 MiB for 9 MB of vectors, and took that for proof that the store was needed.
But its values were squares, and its two files had 39 and 27 KB. A file under 2 MiB is cached whole with its footer. The test passed only because its last scan had pushed both footers out. If a pass of warming
came between that scan and the outage, they were back, and the rollup answered. The system was right. Our two earlier mends were real, but had missed this.

| its steps, on a release build | the rollup answered, with two uses and no read of the store | the reader overtook it |
|---|---|---|
| squares, with no pause before the outage | 0 | 2 |
| squares, with a pause of 3 or 12 s | 4 | 0 |
| values that do not compress, with no pause or with those | 0 | 4, one of them 45 s into the outage |

The files now have 5.5 MB. The test also waits until the rollup has begun to seek its rows, and checks at the end that it has found none.

Reading the other tests of rollups found these orders. None has been seen in a run of the suites.

| test | order | what was done |
|---|---|---|
| Four that count loads and builds | A rollup is saved at a checkpoint from just before its table's fold. Every row has moved since, so it is built, and not loaded. | They take a snapshot between the fold and the views. |
| The same, after a restart of the cluster | The delta is away for all three tries of a small table's load, which is then given up for a build. That was the system. | A load is not given up while its table cannot be read. A new test keeps the delta away. |
| `a_saved_rollup_that_is_damaged…` | The node is killed in a save. A rollup then has objects at two checkpoints, and the wrong ones are damaged. | It damages all of each rollup's objects. |
| Two that count changed rows | A checkpoint falls before an update, and its save after. The holder undoes the update, and counts its rows again. | They have no checkpoints. |
| `a_rollup_that_fails_is_suspended…` | The suspension ends between the queries for its state and for its reason. | One query asks for both. |

One is left. `only_changed_rows_are_read…` counts a step twice if one rollup follows the other by over three seconds, which takes a stall that long.

## A claim that came back

`a_late_put_of_a_cancelled_export_spares_the_next_export` failed once in CI: the load of the second export got `55000`, since `_EXPORTING` was there. The cause was the system's. Our first guess, the store client's
changes, was wrong: an export's puts are not hedged, and their retries had not changed.

The test was written to hold back the puts of parts. But an export now puts its claim first, so what it holds is that put, and the copy that is sent five seconds later. Both land after the second export has ended.
The cancelled export hears of one, and deletes the claim. The other usually landed before that delete. If the store is slower to sync it, it lands afterwards, and stays. The test could also load before the delete.

| option | |
|---|---|
| The test waits for the claim to go, or deletes it | It would hide what a user meets: a sound export that cannot be loaded. |
| The last sweep, a minute later, deletes claims too | It cannot tell whose they are, and loads fail until then. |
| Loads no longer look for a claim | The parts' names show a whole export, but not those of an older release. |
| **The claim holds its export's id** | A load passes over one that names another export, for one more read. An empty one still stops it. |

A put that was sent twice can now also tell its own claim from a rival's, where all had the same bytes. The old test is unchanged. A new one forces the order, by holding the first put until both exports have ended.
**What remains:** the late copy of a successful export's own claim still stops loads until it is deleted, as the manual says.

## Found by reading the newest tests

| test | the order that fails it | what was done |
|---|---|---|
| `a_query_node_reads_the_delta_in_its_own_zone…`, which then failed at a load of 330 | If it takes over ten seconds, the other zone's query node begins to follow the table, and rightly calls its own replica. With 0.7 s between rounds that had 11 calls, where four are allowed. A stop of the near replica for 2.5 s gave 3. | Top-ups are off there, and no node is marked as down. With both disturbances it had none. Its limits are the same. |
| `every_answer_of_the_smoke_run_is_right`, not seen to fail | The cost of a change is taken over 1.7 s. If the log stalls for those, there is no change and no figure. | The benchmark's last sample waits for a change. With the log stopped then, the old build gave no figure and the new one did, in one run each. |

## A run at a load of 100 to 390

It failed four cluster tests of 420: that of a zone's calls above, one run of chaos, and these.

| test | cause | what was done |
|---|---|---|
| `many_busy_tables_share_objects…` | The test. It divided all the objects by the checkpoints of the present leader, and there had been two elections. | It counts those of all three log nodes, with the same limit. With two forced elections it failed 2 runs of 2 before, and none of 2 after. |
| `a_large_transaction_of_wide_rows…` | Its insert of 1.2 GB had no answer in 120 s, and no node logged a warning. The whole test took 51 s at a load of 200. So it was probably starved, but a hang is not ruled out. | Nothing. |
| Chaos, with seed 1 | Not known. One statement of the client that alters a table and checkpoints had no answer in 120 s, from before the first fault. All clients together had only 716 answers, and the record was not kept. It held in six runs on one core each, beside up to nine busy loops, with 1,493 to 3,385 answers. So those were less starved, and a hang is not ruled out. | Nothing. |

## Four refusals in a row

The faults that an independent test then found are [CI-1](bugs/ci-1-a-test-counts-hedges.md) to [CI-7](bugs/ci-7-the-other-refusal.md). These failed in CI's last run, or in a whole run at a load of over 200 on 32 cores.

| test | cause | what was done |
|---|---|---|
| `a_large_update_finishes_under_a_stream_of_staged_writes` | The test. It asserts that the log was searched, but did not wait for the other writers to overtake its update. | It updates again until one has been overtaken. Each must succeed, and lose nothing. |
| `a_lone_statement_that_starts_over_still_never_fails` | The system. Its lock's lease is 100 ms, so a stall of that length lets the others in, and a lone statement gave up after 32 such rounds. | It no longer gives up, and the test is unchanged. We first blamed the test, and lengthened its lease. A reviewer, a model, found that weaker, so it was undone. |
| The console's test of a double click on Cancel | The test, by reading. If the list is drawn again before the statement has ended, a new button comes under the pointer, and the list then stands still on purpose. | It moves the pointer away before it waits for the rows to move. |
| `a_share_larger_than_the_cache…`, which failed earlier | It slept for three seconds. | It waits for six passes that load nothing. We also tried reading the whole table last, but the working set then never reached the size that the test waits for. That was not explained. |

### A restart that ran out of time

The case of T-2 had not ended after seven minutes, and CI did not keep its stack. **The cause was not found.** It takes 112 s at a load of 200, and its control passed in the same run, so a hang is likelier than starvation.
But four copies at once on three cores took 138 to 155 s, and no step hung in those runs, or in over a hundred restarts of such clusters. Its rollups take no durable pins, so they do not lengthen
checkpoints, and reading the waits on the catalog showed no cycle. The runner now names the line at which a case hung, in the reason that it gives.

### A fleet that did not catch up

The case of O-3 once ended with 20 tiles arriving a second, 20 answered, 174 waiting and 20,676 refusals. So the fleet had three fifths of the capacity that had just been measured. **The cause is not proved, so this failure cannot be called mended.**

| guess | what was measured |
|---|---|
| The refusals eat the cores | 300 a second took about a tenth of one core in all, and the fleet answered 37 tiles a second meanwhile. A burst of nine seconds' tiles was gone in ten. |
| A node does not come back, or comes back cold | In 23 rounds of the faults, on 15 clusters, the backlog was gone within ten seconds. |
| A fold deals the blocks out worse | The busiest node has 45% of the rows, and sets the capacity. Six other layouts gave the busiest 36 to 42% of the blocks, and no fold came during a run. |
| **Something else takes part of that node's core** | A busy loop there, from the faults on, gave 22 answers a second, three of them prompt, and 19,523 refusals. |

Only the last gives CI's figures. The case said that it kept its own process off the query nodes' cores, but it did not, nor the store, and scans give way to both. It now does. Its load, timing and limits are the same.
Its message has each node's share of its core and that core's idle time, so another failure will tell a slow system from a busy machine.
When that node had only a sixth of its core, the fleet answered nothing at all, and refused 1,500 tiles a second. That was seen once, may be a bug of its own, and was not looked into.
