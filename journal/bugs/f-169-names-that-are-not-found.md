# F-169: Three rare uses of a name fail (open)

**How it showed.** An independent tester found them while attacking [F-150](f-150-an-ambiguous-outer-name.md). The last release refuses them too.

| Form | Outcome | Cause | Another way |
|---|---|---|---|
| In a subquery of `WHEN NOT MATCHED`, a bare name that the source and the target both have | `42702` | Such a name is given the source's alias only outside subqueries. | Write the alias. |
| A result's alias in a `ROLLUP` inside `GROUPING SETS`, if an outer query has that name too | `42702` or `42703` | The parser takes that `ROLLUP` for a call, so the name is not seen as a whole key. | Write the expression. |
| A subquery `SELECT a.* … ORDER BY id`, where `USING` merges `id` and a third table has it too | `42702` | The merged column is no longer listed under `a`. | Write `a.id`. |

**What was tried.** For the second, the check of ambiguous names was taught that form, which was not enough. Nothing for the others.

**Tests.** The cases of F-169, which are expected to fail.
