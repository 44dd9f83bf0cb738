# L-181: A constant key of grouping sets made other items null, and a sort could not repeat a set

**How they showed.** An independent tester of the operator's tools restored PostgreSQL's dump of 988 views into Silt.
`SELECT x + 1 … GROUP BY GROUPING SETS ((1::integer), (x))` gave only nulls. `SELECT unnest(v) … ORDER BY unnest(v)` got `0A000`.

**Cause.** DataFusion puts a key in the place of any equal expression, and so of the `1` in `x + 1`. And a sort key was not compared with the items before it was refused.

**Fix.** A key that is a cast of a literal is marked, as one that names a constant item already was. So are the first item, the sort keys and the arguments of `GROUPING` that are the same constant.
A sort key that repeats an item with a set becomes its position.

A first attempt took the position in `ORDER BY 1` for that constant, and missed the casts that are respelled as calls.

**Test.** The two cases, against PostgreSQL.

**Cost.** In a stored view too, an item that only contains such a key is no longer null, nor is a bare `'k'` beside the key `'k'::text`. That is as in PostgreSQL. After a `*` or under `DISTINCT ON`, such a sort key is treated as before.

**The attack.** An independent tester compared some 40 constant keys and sorts by sets with PostgreSQL, and found [L-195](l-195-a-constant-key-in-distinct-on.md). Where `DISTINCT` or a window's order uses a key that is a cast constant, the two still differ, as they did in `ca3d9625`: PostgreSQL 15 partly overlooks that some sets make it null.
