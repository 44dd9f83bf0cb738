# WR-6: A raced `UPDATE` of long keys takes the log's leader past `--memory`

**Who found it.** An independent test of writes beside other writers, by a model, at `89f9c351`.

**How it shows.** An `UPDATE` of 300,000 rows with keys of 1 kB raced a `DELETE` of 280,000. The leader reached 1,957 MiB, with a limit of 1,343. A race over 90,000 such keys took it from 75 to 803 MiB.

**Cause.** All the keys that were redone go into the commit's one entry. Their limit counts keys and not bytes, and the commit's size leaves them out.

**Fix.** The limit is 16 MiB of keys for each write. One that has more is staged again without them, and its keys are no longer gathered.

**Cost.** Such a write sends its remaining rows again.

**Case.** `resident_memory.a_raced_update_of_long_keys_fits_the_log_nodes`.
