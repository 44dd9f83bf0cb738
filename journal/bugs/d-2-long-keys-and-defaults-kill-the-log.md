# D-2, F-13, L-12: Long keys or a large default kill nodes, or keep a tablet from folding

**Who found it.** The directed review of `d69194e`.

**How it showed.** A fold of keys of 4 MiB, or of 96 tablets with a default of 6 MiB, killed the log nodes. Markers of long keys
made a message that was too large to send. A default of 30 MB took a query node past its memory.

**Cause.** The catalog kept each file's whole first and last key. Each job has a copy of its schema, in the feed, the catalog and
the remembered replies. Markers were paged by count. A new column's default was drawn 64 times before anything looked at it.

**Fix.** A new key may have 8 KiB and a default 1 MiB, which is checked on one draw. A row whose key is already longer can be
changed and deleted. The catalog keeps 128 bytes of a key, which is enough to tell that files may overlap. The scheduler keeps
the large schemas of open jobs to 4 MiB, and remembered replies leave those jobs out. Markers are paged by bytes.

**Tests.** `entry_cost::absurd_keys_names_and_defaults_are_refused_and_large_ones_fold`,
`a_snapshot_does_not_hold_a_schema_for_each_job_that_has_ended` and `markers_of_long_keys_are_sent_a_few_megabytes_at_a_time`.

**Cost.** The two refusals. A table with a very large schema folds fewer tablets at once.
