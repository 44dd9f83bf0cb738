# Y-40: A run without the log is missed, if the source never connects to it

**Found by** the model that fixed G-10, by reading.

**How it shows.** While the source is paused, the server runs without `log_bin`, takes a write, and restarts with it. The mirror lacks that row, with no error.

**Cause.** Such a run leaves nothing in the log or the GTIDs. It looks like a server that was down for that long.

**It is open.** The only proof would be to read every table again after each restart. Any replica misses these writes too.

**Test.** `a_run_without_the_log_is_noticed_after_a_pause`, which is expected to fail.
