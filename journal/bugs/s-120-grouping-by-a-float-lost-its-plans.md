# S-120, S-121: Grouping by a float lost its filters, and its distinct counts no longer spilled

**How it showed.** An independent review of [F-93](f-92-equal-values-with-two-spellings.md) found these, before any release had them.

- `SELECT v, sum(1 / v) … GROUP BY v HAVING v <> 0` divided by zero, and so did a filter above such a subquery, `DISTINCT` or `UNION` (S-120).
- `count(DISTINCT id)` by a float key, such as a `date_part`, ran out of memory with `53200` (S-121).

**Cause.** The key that a group showed was computed from an aggregate, so no condition on it went below the grouping. And that aggregate was `float_max`, which none of the rewrites of distinct counts knows.

**Fix.** A condition on nothing but keys reads them without their signs, and so is tested on the rows, as in PostgreSQL. The sign is now the `min` of an integer, which every rewrite can take in two steps.

**Tests.** The cases of these ids, and that of F-93.

**Cost.** None beyond the one aggregate that F-93 added.
