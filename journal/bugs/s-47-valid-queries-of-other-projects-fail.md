# S-47: Valid queries from other projects' tests fail

**How it showed.** Each of these gave an error:

| query | cause | fix |
|---|---|---|
| A `WITH` inside another, with the same name | DataFusion refuses a name that it knows. | The inner query is renamed (`dialect/with_names.rs`). |
| `FROM t AS s (a)`, where `t` has more columns | It wants a name for each. | The others are listed (`dialect/short_aliases.rs`). |
| `SELECT *, a[1]`, `SELECT *, id + 1 AS id` | It cannot have both `t.id` and `id` in a result. | The item gets a suffix. In a subquery this is still refused, since the name would then mean the first column without an error. |
| `SELECT DISTINCT a + b … ORDER BY (a + b)` | The keys were compared with their parentheses. | They are compared without. |
| `DISTINCT ON (b, a) … ORDER BY a, b`, or `ORDER BY a` | It wants the same keys in the same order. | They are put in that order, and the missing ones are added. |
| `SELECT id AS k, name … GROUP BY k` | A primary key that is grouped by its alias was not recognised. | The alias is followed. |
| `x IN ((SELECT …), …)` | The parser took the list for one subquery. | A comma after the first parentheses makes it a list. |

**The test.** `hidden_names.slt`.

**The cost.** None.
