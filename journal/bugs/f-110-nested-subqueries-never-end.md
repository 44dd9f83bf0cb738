# F-110: Thirty nested subqueries keep a thread for ever

**How it showed.** An independent review nested `(SELECT … FROM t)` thirty times. The statement timed out, and its thread went on. Twenty-two levels took three seconds, and each further one twice as long.

**Cause.** DataFusion checks a plan after its analyser and around its optimiser. That check enters each subquery twice for each one that encloses it, and has no stop point.

**Fix.** The number of nodes that the check would visit is worked out first, in linear time, and more than 2²⁸ are refused with `54001` (it was 2²⁵ until [F-134](f-134-two-limits-were-too-low.md)).
The optimiser cannot be run without its check. Correlated subqueries that Silt has turned into joins do not count.

**Test.** The case of F-110.

**Cost.** More than 25 levels of subqueries in expressions are refused, or fewer if they are large. Such a query took from a minute to years. One just below the limit can still outlive its cancel ([F-112](f-112-planning-that-goes-on.md)).
