# Y-60: A copy of a compacted topic drops the only record of a row

**Found by** a model, by reading, while it fixed [Y-55](y-55-moved-key-goes-back.md).

**How it showed.** A copy had 5,990 of 5,999 rows, with no `error`.

**Cause.** Connect had sent changes again, and compaction had then removed their first records, but not yet later ones. So what remained of those keys stood behind the partition's mark,
and was dropped as repeated. It takes more keys between the two than the source remembers.

**Fix.** Where compaction has left holes, a mark proves nothing. A change is dropped there only if a look-up finds that its key has had it, or a later one.

**Cost.** That of the look-ups, for a copy that meets a long repeat.

**Test.** `a_copy_takes_the_repeats_whose_first_records_compaction_has_removed`, with Kafka's own compaction.
