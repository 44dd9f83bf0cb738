# D-75: A parameter is described as text in a call or a `UNION`

**How it showed.** `substr(s, $1)`, `$1 = ANY(ARRAY[id])` and `… UNION SELECT $1` were described with a text, so drivers such as asyncpg refused a number.

**Cause.** DataFusion infers a placeholder's type only from the other side of its own operators.

**Fix.** If parameters are still open after that, the query is planned again with the types that are known. A parameter then takes the type of its place in the overload that is chosen, or that of the values
beside it: in `CASE`, `IN`, `BETWEEN`, an array, `lag`, `VALUES` or a set operation. If the query cannot be described with these types, they are dropped.

**Test.** The case of D-75.

**Cost.** Describing such a query plans it once more. A driver that sent a string for a number, because it was told to, must now send the number, as it must to PostgreSQL.

**What still differs.** The type is another of the same kind: `text` beside `=` or `||` of `JSONB` and beside a `CHAR(n)`, and `bigint` beside an integer literal. The same values are accepted.
