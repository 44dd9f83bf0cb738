# Twelve bugs that others shipped

Before writing Silt we read the issue trackers of systems like it, and kept twelve kinds of bug. This is where each is
tested. Stories are in `tests/simulation/stories/`. A *planted* bug is one that
[the storm](the-storm.md) is shown to catch.

| # | the mistake | seen in | our tests |
|---|---|---|---|
| 1 | A row dies while a job copies it, and the copy lives. | Doris #48399, DuckLake #1166 | `delete_during_rewrite.story`, `schema_change_during_rewrite.story`; planted `dropped-carry-over` |
| 2 | A bitmap that cannot be found counts as empty, or one for an old file is never stored. | Doris #41309, #22437 | `missing_bitmap.story`; through SQL, `a_bad_file_or_bitmap_fails_queries_and_is_never_rewritten_as_good`; for the cache, `what_the_cache_has_dropped_is_fetched_from_its_start` |
| 3 | A new bitmap forgets the rows of the one before. | StarRocks #78797, Doris #50974 | `bitmaps_accumulate.story` |
| 4 | After a restart, a delete and a reinsert swap places. | StarRocks #78313, Doris #41701 | `recovery_order.story` |
| 5 | A job that was given up on publishes all the same. | Doris #39018 | `closed_job.story` |
| 6 | The collector takes an upload that is about to be published, or the only sign that a paused writer has lost. | SlateDB #352, #1622 | `collection_races_a_job.story`; planted `collected-before-published` |
| 7 | Rows are counted at one moment, and deletes at another. | Pinot #7958, #18478 | `snapshots.story`; through SQL, `every_snapshot_reads_its_own_rows_through_folds`; planted `tombstones-from-the-future` |
| 8 | A deleted key's version is forgotten, and an older change brings it back. | ClickHouse #50346 | `markers.story`; planted `markers-dropped` |
| 9 | A write that fails leaves some of its rows. A partial update borrows from a deleted row. A put mistakes its own first attempt for a rival. | Doris #30366, #36210 | `partial_updates.story`, `a_large_copy_is_written_whole_or_not_at_all`, `a_put_whose_reply_is_lost_knows_itself_from_a_rival` |
| 10 | An object that two owners share goes with the first. | StarRocks #75689 | `shared_bitmap_object.story` |
| 11 | A write is acknowledged before its sync. A leader wakes from a pause and answers. A voter with a blank disk elects one that is behind. | NATS 2.12.1 (Jepsen), etcd #20418 | `a_failed_sync_is_never_acknowledged`, `a_leader_that_wakes_from_a_pause_gives_no_stale_snapshot`, `a_node_below_its_floor_supports_no_candidate_that_lacks_what_it_lost`; planted `early-acknowledgment`, `no-sync`, `stale-snapshot`, `wiped-voter-votes` |
| 12 | SQL reaches the server's own files. | GlareDB #1324, Restate #1570 | `allow_list.slt`, also inside `EXPLAIN`, `PREPARE` and views |

Only the paused leader had no test when we went through the list, because nothing could pause a simulated node. Its
test fails if the leader's check of its quorum is taken out.
