# Q-105: An alias was taken for a key of `ORDER BY` that is spelled like it

**How it showed.** In an independent review, `SELECT -t.x AS "t.x" … ORDER BY t.x` got `42000`. Some reporting tools write all their aliases in that way.
`SELECT -sum(x) AS "sum(t.x)" … ORDER BY sum(x)` was sorted by the alias.

**Cause.** DataFusion names a value by its text, with the table of each column, and does not tell such a name from an alias.

**Fix.** If a query is sorted by anything but its results, an alias that spells one of its columns with its table gets the suffix that other aliases in the way of a key get.

**Test.** `lookalike_keys.slt`.

**Cost.** None. Such an alias still gets `42000` beside the column itself in one select list, or in a subquery that is matched to the outer row by that column.
