# X-144: A reader's error quoted a row that its view hides

**How it showed.** A view filtered by `team IN (SELECT …)`. Its reader added `WHERE note::int = 1`, which was tested in the scan, and the error quoted another team's note. PostgreSQL does the same,
but it has `security_barrier`, which Silt refused.

**Fix.** The option is stored with the view, in data version 16. [Its plan](../../crates/query/src/planner/workarounds/barriers.rs) goes under a limit that has no count, because no pass and no rule moves an
expression below a limit. Comparisons that cannot fail are moved through it. It is removed just before physical planning.

**Other ways, which were not built.** A new kind of node would need a rule in each of about twenty passes, and one that was missed would be a leak. To compute the view first, as a `WITH` query can be, is safe, but puts all its rows on
one node. A limit of 2^63 rows would send them through one thread.

**Cost.** Other conditions, and the key filters of joins, prune no scan under such a view. Other views are planned as before.
With an unoptimised build on a busy machine, three alternating runs showed no cost at 1,000 rows or at 500,000. At the larger size, a count by key took 22 to 23 ms with the barrier and 19 to 40 ms without, and one by `note::int` 42 to 55 ms against 42 to 71 ms.

**Tests.** `tests/bugs/security/barriers.py`, with seven ways to hide a row and about twenty ways to probe for it.
