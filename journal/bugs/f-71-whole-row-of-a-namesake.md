# F-71, F-72: A whole row fails beside a table of its name, or in a query that groups by its key

**How it showed.** In an independent review of [W-51](w-51-whole-row-keeps-old-columns.md), `SELECT to_json(t) FROM (SELECT … FROM s.t) t` gave `42703` (F-71).
`SELECT to_json(t), count(*) … GROUP BY t.id` gave `42803`, and so did any other column of `t` once its whole row was used (F-72).

**Cause.** Tables of one name get aliases, but a bare name is left alone, since it may be a column's. And the row is made in a subquery, which was not known to keep its table's key.

**Fix.** A bare name finds a table under such an alias too. That subquery keeps the key, like that of an altered table.

**Test.** `whole_rows.slt`.

**Cost.** None.
