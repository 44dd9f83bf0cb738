# Q-73: Grouping by a `CASE` that is never null failed

**How it showed.** In an independent review, `SELECT DISTINCT CASE WHEN a < b THEN b ELSE 0 END` gave `XX000`.

**Cause.** The logical plan can tell that `b` is not null where `a < b`, and the physical plan cannot. DataFusion checks that the two agree about the input of an aggregate.

**Fix.** That check is off. The aggregate goes by the physical plan, which errs on the safe side.

**Test.** `traps.slt`.

**Cost.** None that is known.
