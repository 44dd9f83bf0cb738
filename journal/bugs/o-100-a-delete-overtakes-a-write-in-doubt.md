# O-100: A delete that finds nothing overtakes a write in doubt (open)

**How it showed.** An independent review of [A-60](a-60-a-write-in-doubt-commits-late.md) made every sync of the log nodes hang. An `INSERT` got `40003`, and a `DELETE` of its key then succeeded with no rows.
When the disks went on, the row appeared. It is the same if only the leader's disk hangs while a follower is down. No acknowledged row is replaced.

**Cause.** The insert is in the leader's log, but undecided. A snapshot needs no disk, so it is given without that entry. A transaction that has changed nothing and has no sequence number commits nothing, so it is not ordered after the entry.

**What might fix it.** Such a transaction could commit its read sets, as a numbered one does. That costs an entry for each write that changes nothing, unless the snapshot says whether an old entry is undecided. Neither has been tried.

**Test.** The case of O-100. It does not show the bug if the leader changes meanwhile.
