# S-91: Old views of three forms cannot be read

**How it showed.** An independent review made some 350 views with each of `d69194e` and `0696dfe`, and read them after an upgrade. These failed:

```sql
CREATE VIEW first_id (n) AS SELECT id FROM (SELECT * FROM a JOIN (SELECT 2 AS id) b ON true) s;
CREATE VIEW in_rows AS SELECT (id, x) IN (SELECT (id, x) FROM a) AS found FROM a;
CREATE VIEW beside_json AS SELECT (r).f1 AS n FROM (SELECT ROW(id, '[]'::json) AS r FROM a) s;
```

**Cause.** The check of [Q-4](q-4-names-in-order-by.md) for ambiguous names in a nested query also counted a name that one subquery has twice. The fix of S-51 took every row before `IN` for a list of columns.
The third is [S-88](s-88-rows-and-unions-of-json.md).

**Fix.** In a stored view, such a name means the first column, as it did. A row before a subquery of one column is left to DataFusion, as it was.

**Test.** The case of S-91, on a cluster that `d69194e` left.

**Cost.** None. A stored view that shows the `regproc` of a built-in that Silt lacks is still refused. It gave a wrong text before.
One view of the 335 from `d69194e` is still refused, for a name that two tables of a subquery have. Another, which reads a name that its subquery has twice, takes the other column. PostgreSQL calls both ambiguous.
