# W-47: Two queries of one name still share their random values

**How it showed.** In an independent review of [S-23](s-23-two-with-queries-taken-for-one.md): if a subquery came before the `WITH` query of its name, or if
the two differed only in quotes or case.

**Cause.** Subqueries were noted only once their name had been declared, and two queries were alike only if their texts were.

**Fix.** Subqueries are noted in a second walk. Two queries are alike if they read relations of the same names.

**Test.** `computed_once.slt`.

**Later.** [W-49](w-49-with-query-has-no-identity.md) replaced this fix.

**Cost.** None.
