# L-6: One flipped bit on each log disk silently drops entries

**How it showed.** With one flipped bit in each node's log, the cluster started with 46 of 100 rows, and removed the rest.

**Cause.** Opening cut the log at the first damage, as if it were a torn tail, before it had heard from any peer.

**Fix.** After each sync, a node writes the id of its last entry to a small file, the watermark. A log that ends below it has lost entries, and says so in its recovery answer.
If a majority have lost entries that no log reaches, they stop and change nothing. Otherwise they set the damaged files aside, and catch up. A disk with no watermark, such as
one of an older build, is searched for sound entries behind the damage.

**Not chosen.** That search alone cannot tell damage from a power cut, which may keep a later sector of one write and lose an earlier one. Nor does it see damage in the last entry, or a missing file.
Silt does not piece a log together from three damaged copies.

**Tests.** `damage_on_every_disk_stops_the_log_and_removes_nothing` and `two_damaged_disks_are_mended_if_the_third_has_everything_and_not_otherwise`, in `crates/log/tests/cluster/losses.rs`, fail on the old code.

**Cost.** A new stored format. One small write for each sync, and one more sync a second, which no commit waits for. Files that are set aside take room until the operator removes them.

**What is left.** A power cut may leave the watermark a second too low. If two disks are then also damaged within that second's entries, it looks like a torn tail.
