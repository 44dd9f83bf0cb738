# S-100: More rare forms fail, and three parameters are described as text (open)

**How it showed.** Two independent reviews compared written and generated queries with PostgreSQL. None of these gave a wrong row.

| Form | Outcome | Another way |
|---|---|---|
| A sorted subquery with `*` beside another result of the same name | `42000` | Give each result its own name. |
| `SELECT *, s.*` or `SELECT *, *`, where a subquery `s` repeats a name ([F-132](f-132-using-beside-a-repeated-name.md)) | `42000` | Give each result its own name. |
| `GROUP BY` of the same `IN (SELECT …)` twice | `42701` | Group by it once. |
| An alias such as `"t.x"` beside the column `t.x` itself | `42000` | Give that column an alias too. |
| A recursive query that starts with a `UNION` of two types | `42000` | Cast both sides. |
| `RIGHT JOIN (t CROSS JOIN f()) j` | `0A000` | Turn it into a `LEFT JOIN`. |
| `(r).x`, where `r` is a table's row from a subquery | `42000` | Select the column in the subquery. |
| An outer table's row, in a subquery that has a table of that name further in | `42703` | Use two aliases. |
| A parameter as a side of a `UNION` of `JSONB`, in `doc = ANY($1)`, or beside a `CHAR(n)` | It is described as text. | Cast it. |

The first review also saw `XX000` from a few queries with repeated result names, but did not keep them. A later one found [such a query](q-104-a-side-of-a-union-repeated-a-name.md), which is fixed.

**Cause.** Not looked for.

**What was tried.** Nothing, but [X-143](x-143-two-forms-with-parentheses.md) fixed `INSERT INTO t ((…) UNION …) LIMIT 1`.

**Tests.** The cases of S-100, of which the others are expected to fail.
