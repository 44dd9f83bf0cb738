# Y-40: A run without the log is missed, if the source never connects to it

**Found by** the model that fixed G-10, by reading.

**How it showed.** While the source was paused, the server ran without `log_bin`, took a write, and restarted with it. The mirror lacked that row, with no error.

**Cause.** Such a run leaves nothing in the log or the GTIDs. It looks like a server that was down for that long.

**Fix.** The source [compares its rows](../comparing-a-mirror.md) with those of a server that has restarted or been replaced.

**Test.** The cases of Y-40 in `tests/bugs`.

**Cost.** Both sides read every table after each restart of the server.
