# F-1: A failed sync is believed after a restart

**Who found it.** The directed review of `d69194e`.

**How it showed.** A sync failed, the log nodes stopped, and they were started again. All that they then acknowledged was gone after a reboot.

**Cause.** Linux keeps the pages of a failed writeback and marks them clean. The next start read the entry from the cache and synced nothing, so later entries lay behind a hole.
The local store likewise believed a second sync of a folder.

**Fix.** Every start writes the last segment's entries again before it syncs them. It does so in place, so a start needs no room. In the local store, a process never again
succeeds in putting a name whose sync it has seen fail. Another process that puts the same name does not know of that failure.

**Tests.** The simulated disk can now fail a writeback as Linux does. `writes_after_a_failed_sync_and_a_restart_survive_a_power_cut`, in `crates/log/tests/cluster/losses.rs`, fails on the old
code. The store's test is in `crates/store/src/folder.rs`.

**Cost.** A start writes up to one segment, which is about 32 MiB.
