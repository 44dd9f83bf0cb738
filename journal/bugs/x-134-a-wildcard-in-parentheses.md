# X-134: `SELECT DISTINCT(t.*)` gave one column

**How it showed.** An independent tester found it while comparing views with PostgreSQL's. There the item `(t.*)` lists the columns of `t`. Silt gave the row as one value, so an outer query could find another column by one of those names.

**Cause.** The parser knows a wildcard as an item only without parentheses.

**Fix.** In a client's select list, it becomes a plain wildcard. A stored view keeps the column that it had.

**Test.** The case.

**Cost.** A statement that has `.*)` in it is walked once more. For the row as one value, write `t`.

**Attack.** An independent tester compared some 50 statements with PostgreSQL's answers, and found [X-137](x-137-more-wildcards-in-parentheses.md).
