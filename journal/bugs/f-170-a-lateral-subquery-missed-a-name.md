# F-170 and F-171: A `LATERAL` subquery missed the column before it

**How it showed.** An independent tester found both while attacking [K-180](k-180-a-nearer-table-took-an-outer-name.md). The last release has them too.
- In a nested `FROM a, LATERAL (SELECT DISTINCT x) l`, `x` got `42703` if the next query out had an `x` too. If the one beyond had one as well, it silently meant that. (F-170)
- In `a RIGHT JOIN b ON … CROSS JOIN generate_series(1, id)`, a `NOT NULL` column `id` of `a` got `42703`. So it did after a full join. (F-171)

**Cause.** DataFusion passes over a scope in which it sees a name twice, so [Q-5](q-5-outer-names-captured.md) writes such names with their tables. But in a `SELECT` with keys, it left alone every use of a result's name.
And it skipped the outermost `FROM`, where DataFusion sees a column twice once a join has made it nullable.

**Fix.** Only the keys and `HAVING` keep a result's name bare. The pass also runs if a query has both a `LATERAL` item and a right or full join.

**Tests.** The cases of F-170 and F-171.

**Cost.** A stored view of the first form changes to the right answer.

**Attack.** An independent tester tried `LATERAL` subqueries with keys, and functions, after right and full joins, by hand and at random, also in views of `ca3d962`. The fix held.
