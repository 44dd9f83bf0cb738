# W-47: Two queries of one name still share their random values

**How it showed.** In an independent review of [S-23](s-23-two-with-queries-taken-for-one.md): if a subquery came before the `WITH` query of its name, or if
the two differed only in quotes or case.

**Cause.** Subqueries were noted only once their name had been declared, and two queries were alike only if their texts were.

**Fix.** Subqueries are noted in a second walk. Two queries are alike if they read relations of the same names.

**Test.** `computed_once.slt`.

**Still open.** W-49: a view is planned once for each query, so all its readings share the `WITH` query that it computes once. Planning it for each reading would
take exponential time in nested views. That was reasoned, and not built. A view is also taken for a `WITH` query that has its name and its text.

**Cost.** None.
