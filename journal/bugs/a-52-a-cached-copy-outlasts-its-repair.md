# A-52: A query fails on a small file that has been put right

**How it showed.** With [A-38](a-38-restore-needs-a-replaced-bitmap.md) fixed, `a_bad_file_or_bitmap_fails_queries_and_is_never_rewritten_as_good` still failed in three runs of 75 on a busy machine.
A query got `XX001` after the damaged Parquet file had been put back.

**Cause.** A small file is cached whole with its footer, and only the footer is checked then. Warming, or a query of other columns, could cache the damaged bytes. The next query to decode them failed, however much later, and only then evicted them.

**Fix.** If a vector of such a copy is damaged, the copy is evicted and the same read goes to the store.

**Test.** The case of A-52.

**Cost.** One more request before a query of a damaged small file fails.
