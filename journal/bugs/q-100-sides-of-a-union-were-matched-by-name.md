# Q-100: The sides of a union were matched by name

**How it showed.** In an independent review, `SELECT a, b FROM t WHERE false UNION ALL SELECT DISTINCT b, a FROM t` gave its two columns swapped. So did a view of
edges in both directions that was filtered to its second side, and `SELECT a, b … UNION ALL SELECT DISTINCT b, a … UNION ALL` a side of a wider type. The side had to
have `DISTINCT`, `ORDER BY` or `LIMIT`. If its names were other ones, the query failed with `0A000`, `42000` or `XX000`.

**Cause.** A union has the names of its first side. When DataFusion drops an empty first side, it looks for those names in the next. When it flattens a union
that is below a projection, such as the cast to a later side's type, it looks for them in every side.

**Fix.** Before either rule runs, those sides get the union's names by position.

**Test.** `union_sides.slt`.

**Cost.** None.
