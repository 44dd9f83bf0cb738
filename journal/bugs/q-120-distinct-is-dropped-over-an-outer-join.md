# Q-120: `DISTINCT` was dropped over groups of an outer join

**How it showed.** A random query (seed 302104) gave a null twice. It came down to `SELECT DISTINCT x.k FROM b LEFT JOIN (SELECT DISTINCT k FROM a) x ON b.k = x.k GROUP BY x.k, b.k`. `ca3d9625` does the same. An outer join showed it only for a key that is `NOT NULL`, and an inner join for any.

**Cause.** Functional dependencies were cleared before the rule that turns `DISTINCT` into groups. But the groups that it made of the inner one gave the nodes above them a new dependency, and it went by that at the outer one.

**Fix.** They are cleared again from the inputs of each node that the rule is given. So they are for the rule that drops repeated keys, which also builds groups.

**Test.** A case in `tests/bugs/sql/generated_sql.py`. Its first form had a key that could be null, and an independent tester showed that it held without the fix.

**Cost.** Such a `DISTINCT` is computed even where it was not needed.

**Attack.** An independent tester compared about 30,000 generated queries and 200 written ones with PostgreSQL. No dependency still dropped a `DISTINCT` or a key, and none newly failed. `ca3d9625` had 23 of them wrong. Views, writes and spread plans were not tried.
