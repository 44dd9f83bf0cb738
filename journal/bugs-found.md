# Bugs found

Every wrong answer, lost write, crash or stall that got as far as the repository, and how it was found. Add a row for
each new one, at the end. Bugs that were planted on purpose are not here.

| bug | harm | found by | fix, and where to read more |
|---|---|---|---|
| A cut swallowed a Raft snapshot, whose timeout was a flat 60 s. | A log node stayed behind. | The log's simulation, seeds 1005 and 2019 | Timeouts follow the size. `a_snapshot_that_a_cut_swallowed_is_soon_sent_again`; [log-recovery](log-recovery.md) |
| The feed fell back to a random log node. | A delta node that could reach only one stalled. | The log's tests | It takes the furthest that answers. [log-recovery](log-recovery.md) |
| A cut swallowed a checkpoint's request, which had two minutes. Jobs had the same flaw. | The log grew meanwhile. | The fold's simulation, seed 24 | Waits start short and double. `a_checkpoint_whose_request_vanishes_is_soon_tried_again`; [stateless-steward](stateless-steward.md) |
| A rebuild that outlasted the next checkpoint found its tail gone. | A delta node might never come up. | Reading | It keeps the tail. `a_rebuild_that_is_slower_than_the_checkpoints_still_finishes`; [packs-and-rebuilds](packs-and-rebuilds.md) |
| Twelve kinds of query that DataFusion answers differently from PostgreSQL. | Wrong answers | Reading, and comparing with PostgreSQL 15 | The `.slt` files; [postgresql-on-datafusion](postgresql-on-datafusion.md) |
| Our rewrite of `x IN (SELECT x FROM t)`, in a query on `t`, compared the column with itself. | A wrong answer | Comparing with PostgreSQL 15 | The same page |
| A panic on a worker would read as the end of its rows. | A wrong answer, never seen | Reading | `GuardExec`; [spreading-a-query](spreading-a-query.md) |
| A read waited for a silent replica, and did not ask the other again once it had refused. | A query stalled until its connection broke, or for two minutes. | The storm's check that progress resumes, on its first run | All are asked again, ever more rarely. `a_read_does_not_wait_for_a_silent_replica_once_the_other_is_back`; [the-storm](the-storm.md) |
| Each delta node had its own rules for sealing chunks, and nothing compared them. | Wrong answers, if a node was started with others. Seen only when planted again. | Reading | They are in the catalog. `a_replica_restarted_with_other_rules_keeps_those_of_the_cluster`; [real-disks](real-disks.md) |
| A leader whose disk stalled went on leading. | No write, for as long as it stalled. | Reading | It falls silent. `a_leader_whose_disk_stalls_gives_way_and_later_rejoins`; [real-disks](real-disks.md) |
| Files were swapped in before readers had them, and small queries read blocks that were warm only elsewhere. | Warm queries waited out an outage of the store. | The benchmark's `failure` run | The swap waits, and nodes lend. `outages.rs`; [real-disks](real-disks.md) |
| A failed write to the node's own log was a panic. | A full disk ended a delta or query node. | A real full disk | `full_disks_on_delta_and_query_nodes_never_give_a_wrong_answer`; [real-disks](real-disks.md) |
| Every swap waited 20 s for a replica whose disk was full. | Slow folds | Reading | The replica says so at once. The same test |
| A resend failed if its first sending had made its statements impossible, such as `ADD COLUMN`. | A feed that had got `40003` was stuck for ever. | An audit of the promises | When a numbered write fails, the log is asked. `session/resend.rs`, `write_resends.slt` |
| With a `version_column`, `DO NOTHING` and `UPDATE` counted changes that apply then ignored. A transaction could also update its own void insert. | Wrong counts; by our reading, a deleted row could come back | The same audit; the second by reading | The gateway asks for deleted keys' versions. `write_versions.slt` |
| A table under a view could not be renamed, and a view could be replaced by one with other columns. | A needless error; broken views above it | The same audit, and reading | `write_ddl.slt` |
| A query node that was silent for 1.5 s lost its pins. | A `REPEATABLE READ` snapshot failed long before five minutes. | The same audit | The leader keeps those pins until the delta is half full. Our first fix still failed the audit, whose new leader had never heard of the pin. `a_silent_member_keeps_only_its_lasting_pin_and_only_for_five_minutes` |
| A leader cut off from every client, but not from its followers, kept leading. | No read or write for as long as the cut | The same audit | It hands over to a follower that they reach. `a_leader_gives_way_if_the_query_nodes_reach_only_its_followers` |
| An `UPDATE` of keys that took over 5 s could never win against a stream. | `40001` on a lone statement | Reading, then a run | Holds last up to 30 s, which only moves the limit. `a_writer_outwaits_the_longest_hold`; [when-to-hold](when-to-hold.md) |
| The same limit, at 30 s; and six other ways in which other writers could fail a lone statement. | `40001` on a lone statement | Reading | Holds are leases. `a_lone_statement_that_starts_over_still_never_fails`, `a_hold_lasts_as_long_as_was_asked_but_only_while_its_holder_lives`; [when-to-hold](when-to-hold.md) |
| A snapshot lived only in its replicas' memory, and its pin only in the leader's. | `40001` in a read-only transaction if both replicas restarted. A dead node could hold the horizon for 330 s. | The audit of the promises | Pins are in the log, and checkpoints save them. `pins.story`, `a_snapshot_outlasts_checkpoints_and_a_restart_of_both_replicas`, `a_silent_member_keeps_only_what_it_has_pinned_in_the_log`; [lasting-snapshots](lasting-snapshots.md) |
| A retiring delta node left without knowing that the log had let it go. | It stayed listed, perhaps with a tablet, until it was taken for lost. | `delta_nodes_are_added_lost_and_retired`, once, on a busy machine | It waits for the log. We found two races by reading, and closed both. `a_late_heartbeat_does_not_bring_back_a_member_that_has_left` |
| After any `CHECKPOINT`, a table that was created and written within one tick counted as awaited. | It was folded at once, even with folding off. | `system_tables.slt`, once | `a_checkpoint_that_has_ended_folds_no_later_table` |
| A delta node took the log's end from whichever log node fed it. | After a restart of everything it was `up` half a minute early, and queries waited. | The benchmark's `cold` run | It asks the leader. `a_delta_node_is_not_up_for_having_caught_up_with_a_log_node_that_lags` |
| A replica that was busy writing packs was asked again after 8 s, and again, and was given up on after 120 s. | A large checkpoint was written several times at once, and might never end. Writes were refused meanwhile. | `big-delta` at its real size | Only the steward times it. `a_slow_checkpoint_finishes_and_writes_its_packs_once`; [bounded-memory](bounded-memory.md) |
| A stored map's length was trusted. | A panic on a damaged manifest whose checksum held | Fuzzing | `fuzz_manifest`; [chaos-and-fuzzing](chaos-and-fuzzing.md) |
| Folds for size or pressure outranked those for a `CHECKPOINT`. | With enough busy tablets, it returned only when the writes stopped. | The audit of the promises | It goes first. `a_checkpoint_is_not_starved_by_busier_tablets` |
| A finished distributed query kept its snapshot pinned, in the worker's cache. | The horizon stalled, so the delta and the bucket kept garbage, and tablets were slow to move. | Timing the addition of a delta node | The scan holds no pin. `a_query_pins_its_snapshot_while_it_runs_and_no_longer`; [nodes-come-and-go](nodes-come-and-go.md) |
| Both replicas of a tablet could move from under an open snapshot. | `40001` in a read-only transaction | Reading | The old replica stays for it. `an_open_snapshot_outlasts_the_move_of_both_replicas`; the same page |
| A job whose request was lost stayed open for its whole timeout, and held the horizon back. | With the delta full, writes were refused for a minute or two. | The storm, in 4 seeds of 100,000 | The steward asks the runner. `a_job_whose_request_vanishes_is_soon_begun_again`; [the-storm](the-storm.md) |
| DataFusion took two tables' columns of one name for each other: in a filter above an outer join, and in a correlated subquery over a join. | Wrong answers | Random queries | `random_finds.slt`; [random-queries](random-queries.md) |
| It dropped a subquery's sort below `OFFSET`, a window or `array_agg`; reversed `array_agg(DISTINCT …)`; lost rows from a limited sort of a union; and took a `ROLLUP` key for constant. | Wrong answers | Random queries | The same |
| It mixed `=` with `IS NOT DISTINCT FROM` across joins, mishandled nulls in `NOT IN`, `ANY` and pairs of `IN` lists, took `1 = a AND a = 1` for false, and pushed a false filter below a total. | Wrong answers | Random queries | The same |
| A window's `FILTER`, and the high bits of a `LIMIT`, did not reach a worker. | Wrong answers, only when spread | Random queries | The same |
| Truncated quotients of `sum(bigint)` and `extract`; NaN, infinity and -0 in `min`, `max`, moving sums, lists and sorts; the order and fields of intervals; `SIMILAR TO`, `percentile_cont`, `timestamp(0)` and eight more functions. | Wrong answers | Random queries | The same |
| A huge `LIMIT` above a `GROUP BY` was allocated for at once. | Any client could end every query node. | Random queries | The same |
| DataFusion dropped a join's key that reads two tables, and did not sort by a constant that an outer join had made null, or by a running `max`. | Wrong answers | Random queries | The same |
| `f >= 0 AND f > '-0'` keeps the zeros. | A wrong answer | Random queries, seed 170 | A comparison names only `0`. `random_finds.slt` |
| The operator at the top of a gathered fragment was not checked for a limit of over 32 bits. | Missing rows below a subquery's `OFFSET`, only when spread | Random queries, seed 1006, within minutes of its landing | One check, before any plan is cut. `random_finds.slt` |
| An item of an `IN` list was still taken for a constant if the one column that hid it from DataFusion was itself one. | A wrong answer | Random queries, seed 1049 | All its columns hide it. `random_finds.slt` |
| What read a union took its types from the first side: a correlated subquery joined decimals of two scales by their digits, and a quotient kept only five places. | Wrong answers | Random queries, seed 1201, and probing around it | The quotient is planned again, and the subquery is refused. `random_finds.slt` |
| Sorted sides of a union were merged by their first key, and taken to be in the order of a computed second. | Rows out of order | Random queries, seed 1214 | The order is hidden from the aggregate. `random_finds.slt` |
| A checkpoint that took over 8 s was asked for again, and wrote its packs twice. Its cut kept folded chunks in the budget all the while. | A large load stood still for 20 s or more. | The bytes of packs during a load | It is asked once, and gives way to a later cut. `a_long_checkpoint_writes_each_pack_once`; [first-load](first-load.md) |
| Raft purges nothing while it streams to a follower from before the purge point, and every checkpoint moved that point on. | With one slow follower the leader's log grew to 25 GB against a budget of 11, and filled its disk. | A load of 2 billion rows on VMs | That stream is broken, and the follower gets an image. `a_follower_that_falls_ever_further_behind…` |
| Fetches of tombstones that waited for one another polled the one before once for each part, so behind a slow read the polls multiplied at every link. | A query node spun for minutes, and held up every query that used it. | 200 query nodes on 2 billion rows | A load is polled only when it has been woken. `loads_that_wait_behind_a_slow_one_do_not_poll_it_again_and_again`; [two-hundred-nodes](two-hundred-nodes.md) |
| A lone `UPDATE` checked its rows again by key, and took a row whose key another statement had changed for a deleted one. | It skipped the row: an increment was not made. | The audit's third round, with no fault | The catalog says when a table's keys last changed, and the statement starts over. `an_update_follows_rows_whose_keys_change` |
| DataFusion's `array_remove` and `array_replace` changed one element, its base64 had no padding, its patterns took the first alternative, `\|\|` joined `JSONB` as text, and a cast of an array truncated its elements. | Wrong answers | PostgreSQL's regression queries, and reading | `strings.slt`; [the journal](text-patterns-and-json.md) |
| DataFusion counted `t.*` as `*`, compared rows as structs, typed a `CASE` by its first branch, cast `lag`'s default to the value's type, merged grouping keys with one expression, and misjudged NaN and constants in statistics. | Wrong answers | PostgreSQL's regression queries | `rows.slt`, `structure.slt`, `grouping.slt`, `aggregates.slt`; [rows-frames-and-grouping-sets](rows-frames-and-grouping-sets.md) |
| It let a `RANGE` bound that overflows take in the nulls, rounded each round of a recursive query, took `DISTINCT ON (2)` for a constant, and ignored `DISTINCT` in a grouped `bit_xor` and `FILTER` on a scalar function. | Wrong answers | Awkward queries, written by hand | `windows.slt` and the same |
| It pulled a subquery's condition on the outer row up past windows, grouping sets, outer joins and `DISTINCT`. | Wrong answers | The same | They are refused. `subqueries.slt` |
| DataFusion's and Arrow's time functions count in nanoseconds, have a year 0, drop the fraction of `1.5 weeks`, and negate only the first part of `-INTERVAL '1 day 2 hours'`. Our own reader took `AT TIME ZONE '+05:30'` for east, and gave `CET` a summer time. | Wrong dates, times and intervals | PostgreSQL's regression queries, and reading | [They are all Silt's own now](dates-and-times.md). `times.slt`, `tests/differential/edges/times.txt` |
| The tables of clock changes end in 2099, and every later instant had that December's offset. | Times an hour out | Random queries | Later years borrow a year with the same weekdays. `types.slt` |
| A snapshot that could not be pinned in the log was only warned about, and its first query was answered. | It could be lost within its five minutes, with `40001`. | The audit's third round: a pause in that query | The transaction fails at once. The audit's `a_snapshot_is_paused_in_its_first_query` |
| A query node holds gigabytes beside its cache while it warms a large share, whatever the machine has. | Eight nodes of 4 GiB were all killed when a fleet shrank to them, three times of three. | `elastic` on 2 billion rows | One cause is mended: every departure began a warm-up of its own. **Not run again at that size, so still open.** [two-hundred-nodes](two-hundred-nodes.md#elastic) |
| Rule 3 of the benchmark compared two gauges that no node had. | It could not see a delta over its budget, unless a write was refused. | Reading | The gauges exist, and the rule fails without them. `steadiness_needs_every_figure_to_be_read_and_level` |
| A refused checkpoint doubled the time allowed for the next, as if it had been slow. | A request that was then lost kept the cut open for 40 s or more, and the log grew. | The storm, seed 175917 | Only timeouts double it. `refusals_do_not_lengthen_the_wait_for_a_checkpoint_request_that_vanishes`; [the-storm](the-storm.md) |
| A waiter that was cancelled could take a shared load's wake-up with it, and nothing woke that load again. | Perhaps this: nine statements on one node hung for two minutes. | `silt chaos`, seed 8901, and then reading | Each shared load is a task of its own. `no_reader_hangs_under_any_interleaving`; [single-flight](single-flight.md) |
| Stored formats changed several times under version 1, and a log node took any file that it could not decode for a damaged one. | Started on another build's folder, all three log nodes would discard their snapshot or log. | Reading | Intact files are refused and kept. `files_of_another_build_are_refused_and_left_alone`; [format-versions](format-versions.md) |
| The Parquet and Arrow libraries panic on some malformed footers, pages and batches. | A panic in place of an error, for a file whose checksums held or a page from a worker | Fuzzing | `fuzz_parquet_footer`, `fuzz_parquet_pages`, `fuzz_page_of_rows`; the same page |
| DataFusion's mathematical functions compute in floats or in 64 bits, whatever they are given, and have no errors of domain. | `power(3::numeric, 40)` lost its last digits, `1 << 33` and `to_hex(-1)` were too wide, and `ln(0)` and `gcd(-2147483648, 0)` were answered. | PostgreSQL's regression queries | Silt's own functions. `numbers.slt`; [lists-of-functions](lists-of-functions.md) |
| A float cast to `NUMERIC` kept digits that PostgreSQL drops, one cast to `REAL` overflowed to `Infinity`, `nullif` dropped the sign of a zero, and `pg_size_pretty` mishandled negative sizes. | Wrong last digits, or no error | Edge values | `tests/differential/edges/numbers.txt` and `system.txt` |
| A mask of tombstones from a peer or the disk cache could have any length. | A panic in the query that used it | libFuzzer, on the record of cache entries | `a_short_mask_from_a_peer_is_refused`; [format-versions](format-versions.md) |
| Joins of tables under 2 million rows built on the larger side, and each join multiplied the lists of string buffers. Windows, `array_agg` and `repeat` also held memory that nothing counted. | A star join never ended, and took its node to 16 GB. | TPC-DS q99, and then the peak memory of each operator | Sides are always chosen, and the memory is counted. `tests/cluster/memory.rs`; [uncounted-memory](uncounted-memory.md) |
| A worker could not tell that a window's input was sorted, and a recursion read a stage twice. | Internal errors, only when shuffled | TPC-DS q57, and a recursive query | The order is declared, and a recursion is not cut into stages. `joins.slt` |
| When two inputs of one of DataFusion's exchanges spilled at once, its reader could wait at the end of one open file while its batch was in the other. | A query that was short of memory hung for ever, with no fault. | The audit's fourth round | Each spill file of an exchange is closed after one batch. `queries_whose_exchanges_spill_come_to_an_end` |
| DataFusion grouped a correlated subquery by a column, where the condition matched a cast of that column. | If the cast made one value of several, the outer row was repeated, each time with a partial aggregate. | Random queries, seed 9101 | The cast is computed first. `subqueries.slt` |
| The leader forgot a node's heartbeats as soon as it asked to be removed. Until that was applied it seemed silent, and marking it as down brought it back. | The node that had left stayed in `silt.nodes` for ten minutes. | `scale_grows_and_drains_the_query_tier`, in 5 runs of 30 | It is forgotten afterwards. The first guess, a late heartbeat, was wrong, although the leader now ignores that too. |
| A transaction found the tables of its DDL by name at its commit, and those of its blind writes in its first snapshot. | If someone swapped two tables by renaming them, it could truncate one and fill the other, or write to the one that had been swapped out. | Reading, and then a test | The log checks what each name means. `a_transaction_fails_if_its_table_was_swapped_or_its_lock_was_broken`; [schemas](schemas-and-temporary-tables.md) |
| The planner knew a table by the last part of its name. | In the first version with schemas, `a.t JOIN b.t USING (k)` was a cross join, and a subquery on `b.t` could capture `a.t.k`. | Comparing with PostgreSQL by hand | Namesakes get aliases first. `schemas.slt`; [schemas](schemas-and-temporary-tables.md) |
| `JSONB` was compared, sorted and grouped as its text. | `'1.0'::jsonb = '1'` was false, and 10 sorted before 9. | PostgreSQL's regression queries | Keys in PostgreSQL's order take its place. `analyst_forms.slt`, `edges/json.txt` |
| `right(s, -2147483648)` skipped every character. | It gave an empty text, where PostgreSQL gives the whole. | Edge values | It has its own kernel. `edges/strings.txt` |
| `ON COMMIT DELETE ROWS` leaves a transaction's writes out of its commit, but a bulk load is not among those writes. | A temporary table kept the rows that `COPY … FROM 's3://…'` had put there. | An independent audit, by reading | Such a load goes through the log. `a_bulk_load_commits_only_into_the_table_that_it_found_empty` |
| The JSON of a whole row was made from all the columns of its table, and the target of an `UPDATE`, a `DELETE` or a `MERGE` has its hidden key among those. | `SET v = row_to_json(t)` stored the hidden key as one more member. | An independent audit, by hand | `write_no_key.slt` |
| `CREATE TABLE … AS` gave a computed `NUMERIC` the digits of its expression. | The later runs of an incremental model could be rounded silently, or overflow. | Reading | It becomes a plain `NUMERIC`. `write_derived.slt`; [dbt](dbt.md) |
| `::regclass` gave the OID of a name and the name of an OID, and nothing remembered which. | `'t'::regclass::text` printed a number. | Comparing with PostgreSQL by hand | The plan carries the type. `tests/tools/catalog.sql`; [the catalogs](catalogs-for-tools.md) |
| A `SELECT` from a catalog that was always empty was answered without being planned. | `SELECT max(tgname) FROM pg_trigger` would give no row, where it must give one null. | Reading | They are real, empty relations. `tests/tools/catalog.sql` |
| A view's OID was a hash of its name. | It changed with a renaming, and two views could share one. | Comparing with PostgreSQL by hand | Views have ids. `test_oids_survive_a_rename` |
| A download of a key index kept its permit while it waited to try again. Once 32 were failing on a full disk, the next never tried, and so never reported that. | Every fold waited for that replica until `fold.index_timeout`. | The test of full disks, in 2 runs of about 15 on a busy machine | The permit is given back between tries. `every_download_onto_a_full_disk_reports_its_setback_however_many_there_are` |
| Our rewrite of `USING` took a name in a subquery's `ORDER BY` for the merged column of the query around it. It also let a merged column hide an alias from `DISTINCT ON`, and let an alias hide it inside a computed sort key. | `(SELECT v FROM t ORDER BY id DESC LIMIT 1)` beside `USING (id)` sorted by a constant, and gave any row. In `FROM`, the same mistake gave five different errors. | Following an error of the random queries to its cause | Each `ORDER BY` is spelled out in the scope of its own `SELECT`. `joins.slt`; [random-queries](random-queries.md#errors-are-worth-following) |
| A function that returns a set was accepted in `UPDATE … SET` and in the actions of `MERGE`. | One row was written several times, and counted each time. | By hand | It is refused, as in PostgreSQL. `write_merge.slt` |
| DataFusion says that a scalar subquery cannot be null if its column cannot, although it may have no row. The unnesting of subqueries believed it. | A correlated subquery that read such a value was matched to it with `=`, so a `count` came out null. | Random queries, seed 54003 | The plan is corrected before anything is unnested. `correlated.slt` |
