# A-500: `LOCK` does not protect a swap from a later commit

**How it showed.** An independent test of transactions and DDL, by a model, copied a locked table through the client and swapped it. 27 of 703 acknowledged inserts were gone after 396 swaps.

**Cause.** `LOCK` caught only writers that commit first. The others are stopped by a migration's mark, which was set only for tables that a statement had read.

**Fix.** `LOCK` counts as a read. The fix of [A-501](a-501-a-write-across-a-rename.md) covers the swap too, but not a column that is dropped.

**Test.** Its cases in `tests/bugs/writes/late_writers.py`.

**Cost.** An open write gets `40001` when a transaction that has locked its table reshapes it.
