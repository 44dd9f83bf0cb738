# A-53: A lost file is reported as a snapshot that is too old

**How it showed.** On a very busy machine, `a_bad_file_or_bitmap_fails_queries_and_is_never_rewritten_as_good` once got `40001` instead of `XX001` for a missing Parquet file. The test does not print
the message, so that this was the cause is by reading. The case shows it.

**Cause.** Once the horizon had passed a query's snapshot, any object that was missing was taken for collected garbage, even one that its table still had.

**Fix.** It is taken for garbage only if no table has it now. The log is asked for that, since the node's own catalog may be from before a collection.

**Test.** The case of A-53.

**Cost.** A read that meets a missing object makes one request to the log before it fails.
