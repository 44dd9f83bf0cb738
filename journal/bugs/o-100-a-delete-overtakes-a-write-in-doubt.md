# O-100: A delete that finds nothing overtakes a write in doubt

**How it showed.** An independent review of [A-60](a-60-a-write-in-doubt-commits-late.md) made every sync of the log nodes hang. An `INSERT` got `40003`, and a `DELETE` of its key then succeeded with no rows.
When the disks went on, the row appeared. So it was with `UPDATE`, `MERGE`, `DO NOTHING` and `DROP … IF EXISTS`, and in a block that did commit other changes.

**Cause.** The insert is in the leader's log, but undecided. A snapshot needs no disk, so it is given without that entry, and no read set covers a row that was not found.

**Fix.** `40003` comes only after the commit's deadline. So the snapshot of a write [waits for the commits that are past their deadlines](../../crates/log/src/node/leader/undecided.rs), which a sound log never has.
A new leader has already decided or dropped all earlier entries. The snapshots of queries do not wait, unless their transaction has written.

**Rejected.** A transaction that changed nothing could commit its read sets. But those have only the keys that it found, and one of the whole table would conflict with every other writer.

**Tests.** The two cases, and `the_snapshot_of_a_write_waits_for_a_commit_in_doubt_and_that_of_a_query_does_not` in the log's simulation.

**Cost.** While such a commit is undecided, every write, and the description of one, waits for up to ten seconds and then gets `40001`. Most got `40003` before. A node's queries and writes no longer
share their requests for snapshots, so it may send up to twice as many. The request has a new field, in protocol version 15.
