# A-823: A quiet table hangs behind a snapshot's rows

**Found by** an independent test of the fixes of Kafka sources, by a model. `1cfe6aed` does not have it.

**How it showed.** As [A-725](a-725-a-snapshot-before-a-rewind.md), but with only one change of key and one update. The table took 303 of 587 records, with no `error`.

**Cause.** A rewind shows only after an earlier change in the same partition. The awaited half had only a snapshot's rows before it, so those were never taken.

**Fix.** While a half waits, a partition's rows are taken if the first change behind them is no later than that half. No change is put off for that.

**Tests.** The cases of A-823 in `tests/bugs`.
