# S-157: A quotient of an `extract` of the outer query lost its fraction

**How it showed.** `SELECT (SELECT x / 4 FROM t) FROM (SELECT extract(day FROM d) AS x FROM t) s` gave 0 for the second of a month, and PostgreSQL 0.5.

**Cause.** The trace knew `extract` by the name of its chosen signature. Outer columns are traced before any is chosen.

**Fix.** It knows both names.

**Test.** The case.

**Cost.** Such a column of a stored view becomes a `NUMERIC`. [Two rare forms](s-162-fields-are-integers.md) are refused.

**Attack.** An independent tester stored 100 views of such fields with the last release, and read them after the upgrade. That found S-162 and S-163.
