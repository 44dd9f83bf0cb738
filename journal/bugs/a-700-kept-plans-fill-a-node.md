# A-700: Kept plans fill a query node

**How it showed.** An independent test of the whole system, by a model, sent a node of 1 GiB reports with long lists of ids, one at a time. After 780 texts it refused every statement with `53000`, until it was restarted. On a view with a constant of 5 MB, 68 texts did that.

**Cause.** The plan cache counted its entries, and limited only a query's own text. Views, folded constants, and the operators and derived plans that an entry gains later had no bound. No statement was admitted any more, so nothing evicted a plan.

**Fix.** The cache has a budget, `engine.plan_bytes`. A plan's weight is estimated from its nodes, columns, expressions and constants, and is taken again at each use, since it grows. Counting allocations was not tried: a plan shares much with its input, and grows on other threads. The cache of parsed statements had the same mistake, and now counts the lengths of their texts.

**Test.** Its cases in `tests/bugs/overload/kept_plans.py`.

**Cost.** A plan of over a sixth of that budget is not kept, nor a plan of one text that takes over a twelfth. With the large constant, the node stays at 271 MiB. On a view with a list of 8,000 ids it had 255 MiB after 100 texts, where it had had 671.
