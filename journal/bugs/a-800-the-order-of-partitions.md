# A-800: A resumed copy from MySQL loses rows of a partitioned table

**How it showed.** An independent test of the fix of G-61, by a model, cut one reply of a copy from MySQL 9.6. The table was partitioned, and its key began with a `SET` of 64 members. The mirror had 300 of 600 rows, and no `error`. Of some 5,000 random keys that it then tried on the servers alone, one more lost rows: a `CHAR` under a Spanish collation, partitioned by `KEY`.

**Cause.** It seems that MySQL merges partitions by taking a `SET` for a signed number, and that texts which compare equal can hash to different partitions. Either way the last key read is no bound of the rest.

**Fix.** A partitioned table is read in no order. Writing `>=` for `=` in the condition did not help, and trusting only numbers, dates and bytes left [A-804](a-804-partitions-are-sorted.md). So two tables of `resumed_keys.py` no longer have partitions.

**Test.** Its cases in `tests/bugs/mysql/last_keys.py`.

**Cost.** An interrupted copy reads such a table again, as it did before the fix of G-61.
