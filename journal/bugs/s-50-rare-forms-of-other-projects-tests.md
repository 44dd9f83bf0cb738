# S-50, S-51: Rare forms from other projects' tests

**How it showed.** [Other projects' test files](../other-projects-tests.md), and the queries that they suggested, had a few values that differed from
PostgreSQL's (S-50), and some syntax that failed (S-51). `DISTINCT ON (x, x)` gave `XX000`.

| form | cause | fix |
|---|---|---|
| `to_jsonb((ROW(j)).f1)` | A field lost its type. | A field of `JSONB` keeps it, and so does any column or call in a row that is written out. |
| `sum(f ORDER BY …)`, `avg` | The order was ignored. | Floats are collected in that order, and then added. |
| Privileges on an unknown OID | It was taken for a catalog's. | Null. |
| `"char"[]` | No element was cut. | Each is. |
| `'1.999999999999999999 days'` | The fraction was split into days again. | It stays a time. |
| `WITH NO DATA` | It was only a `LIMIT 0`. | It has its own tag, and its query is not run. |
| `format_type`, `regtype` | Only Silt's types had names. | So do PostgreSQL's other built-in ones. |
| A row before `IN (SELECT …)` | It was rewritten only where null means false. | A second rewrite keeps the null. |
| Two `*`s, `t.*` of an outer query, an alias for a join | DataFusion cannot plan them. | They are spelled out. |
| A repeated key of `DISTINCT ON`; a name that two equal results have, or an alias and a later column | DataFusion wants unique names. | The repeat is dropped, or given a suffix. |
| A quoted condition, a null beside `\|\|` | They were given no type. | They are. |
| `INSERT INTO t (VALUES …)` | The parser saw a list of columns. | The parentheses are dropped. |
| A bare name in `ON` beside `USING` | It was looked up in the whole `FROM`. | It is looked up in its own join. |
| A correlated subquery in both the select list and `ORDER BY` | Unnesting the first hid the second's columns. | They are added first. |
| A percentile of an array | It was missing. | It gives an array. |

`ILIKE` of `ς` and `trim(LEADING FROM s)` had been listed too, but were right already.

**Tests.** The cases in `tests/bugs/sql/peers.py`.

**Cost.** An ordered sum of floats holds its values in memory. Two silent differences are now refused with `0A000`: the name of a built-in function or operator that Silt lacks, and a field of a row value
in a query whose rows hold `JSON`. Three forms that failed still do, but with `0A000`: a frame that ends before it starts, `ORDER BY unnest(…)`, and an aggregate in a row before `IN (SELECT …)`.
