# K-12: A condition on one table is run on the other table of a join, and fails there

**Who found it.** The directed review of `d69194e`.

**How it showed.** `a JOIN b ON a.code = b.code WHERE a.code::int > 5` failed with `22P02`, for a value that only `b` has.

**The cause.** `push_down_filter` copies a condition on a key to the other side. Only divisions were held back, and only those of a `WHERE` clause.

**The fix.** If a condition on a key is not known to be safe for every value, the rule sees the join without its keys. It still moves the condition to
its own table, and has nothing to copy it by.

**The test.** `filters.slt`.

**The cost.** Beside such a condition, the safe ones on that join's keys are not copied either.
