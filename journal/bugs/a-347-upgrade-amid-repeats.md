# A-347: An upgrade amid Connect's repeats leaves rows in the past

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** `1cfe6aed` had written the first repeats, and the new build dropped the rest.

**Cause.** A table without marks was taken to have each key's greatest version. It has the last one that was sent.

**Fix.** Without marks, the last is recalled.

**Test.** The tester's case, which starts `1cfe6aed` and upgrades it, failed before the fix and held once after it. It needs that binary, so the suite has no test of this.

**Cost.** None known.
