# Y-58: A column that is added amid a transaction's writes raises a false alarm

**Found by** an independent test of the fix of Y-52, by a model. That fix caused it.

**How it showed.** With several partitions, `error` said that the new column may be wrong in older rows, though every row was right.

**Cause.** A change counted as late only by its commit time, which a whole transaction shares. So a late record without the column passed for a drop, and the next for a return.

**Fix.** The position in the log breaks ties. It costs one more stored number for each table.

**Test.** The cases of Y-58 in `tests/bugs`.
