# L-6: One flipped bit on each log disk silently drops entries

**Who found it.** The directed review of `d69194e`.

**How it showed.** With one flipped bit in each node's log, the cluster started with 46 of 100 rows, and removed the rest.

**Cause.** Opening cut the log at the first damage, as if it were a torn tail, before it had heard from any peer.

**Fix.** After each sync, a node writes the id of its last entry to a small file, the watermark. A log that ends below it has lost entries, and says so in its recovery answer.
If a majority have lost entries that no log reaches, they stop and change nothing. Otherwise they set the damaged files aside, and catch up. A power cut may leave the watermark
a second too low, so the first entry of each write is marked too, and a marked entry behind the damage shows the same. On a disk of an older build, any sound entry there does.

**Not chosen.** Sound entries behind the damage cannot by themselves tell damage from a power cut, which may keep a later sector of one write and lose an earlier one. Nor do they show damage in the last entry, or a missing file.
Searching for an entry's magic, rather than following the lengths, would believe a row that looks like an entry, and can take minutes in a recycled file.
Silt does not piece a log together from three damaged copies.

**Tests.** `damage_on_every_disk_stops_the_log_and_removes_nothing` and `two_damaged_disks_are_mended_if_the_third_has_everything_and_not_otherwise`, in `crates/log/tests/cluster/losses.rs`, fail on the old code.
`damage_is_noticed_although_a_power_cut_has_left_the_watermarks_too_low` fails with the watermark alone.
`whatever_befalls_the_disks_the_log_has_every_write_or_stops` damages, wipes and rolls back any number of disks at random.

**Cost.** A new stored format, and a new bit in each entry's length. One small write for each sync, and one more sync a second, which no commit waits for. Files that are set aside take room until the operator removes them.

**What is left.** Damage still looks like a torn tail if it is in the last second before a power cut, and either in the very last write or in a length. That loses a write only if it happens to both of its copies.
