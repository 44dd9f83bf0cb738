# X-125 to X-127: Three more ways for a view to gain a column unseen

**How it showed.** An independent review attacked the rules of [X-110](x-110-a-change-that-a-blind-one-overtakes.md), with the view of [X-70](x-70-column-takes-over-a-name.md). Each of these showed the hidden row, and none needed a race.

- **X-125.** The views that read an altered table were checked in an order that knew only their direct uses of each other. One that also read the table through two other views was checked before the lowest had been rewritten,
  and could gain a column afterwards. For an honest view of that shape, a plain `ADD COLUMN` got `2BP01`, and `DROP VIEW a, b CASCADE` could fail.
- **X-126.** PostgreSQL's catalogs have `tableoid` only in a query that names it, and that held inside its views too. So a reader could give a view one more column, which pushed another out from under a list of aliases.
- **X-127.** The planner tells two columns of one name apart by a suffix, which the checks did not see. So a column that no query could find passed for one that could be found.
  An honest subquery over `SELECT * FROM (SELECT 1 AS n, 2 AS n) s (first)` as a view also took `n` from its outer query.

**Cause.** The rules were right, but what they compared was not what a later query would plan.

**Fix.** Views are ordered by all that is under them. Each text decides alone whether its catalogs have `tableoid`. The checks compare names with their suffixes, and a new view that would have a suffix lists its columns' names.
A replacement is planned again as it was stored. If that gives other names, or the old view had a suffix, the change counts as blind.

**Tests.** The cases of those ids.

**Cost.** A replacement plans its view once more, and a blind one gets `2BP01` under another role's view. The kinds of premise are the old ones.

**Not done.** A view with such a suffix that was stored earlier keeps it, until it is replaced.

**Attacked.** An independent tester made 300 sets of random views with random changes under them, and ran 4,600 statements of migrations beside PostgreSQL, under another role's views. These three fixes held, and refused none of those.
It found [four older ways](x-130-names-that-a-views-text-hid.md) for a name to change its meaning.
