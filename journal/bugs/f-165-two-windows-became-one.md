# F-165: Two window calls that were simplified to one failed

**How it showed.** Query 781 of seed 302028 of `shapes.py` got `42P20`. An independent tester reduced it to `count(x) OVER (PARTITION BY id), count(x) OVER (PARTITION BY coalesce(id, 0))`, where `id` is `NOT NULL`.

**Cause.** The rule for common subexpressions moves a repeated call to a projection, which cannot compute it. The guard of [Q-35](q-35-one-call-taken-for-two.md) looked at each window alone, but the rule takes adjacent ones together.

**Fix.** So does the guard.

**Test.** The case of F-165.

**Cost.** None.

Query 67 of seed 302057 also differs, but there PostgreSQL 15 is wrong. Under `CUBE (a.k, b.k)` of a join on `a.k = b.k`, its plan sorts a window's `ORDER BY a.k` by `b.k`, although a set makes only one of them null.

**Attack.** An independent tester repeated calls in adjacent and nested windows, and ran other databases' tests of windows. Nothing showed.
