# F-168: An inner join merged a `CHAR(n)` and a `BPCHAR` with the padding of the first, and F-174: rarer forms still do (open)

**How it showed.** An independent tester compared 100 combinations of string types and joins around [F-156](f-156-a-merged-string-in-a-wildcard.md). In `a JOIN b USING (k)` of a `CHAR(3)` and a `BPCHAR` of no length,
`k` was the left value, and in PostgreSQL the right one. They differ only in trailing spaces. A union plays no part, and the last release has it too.

**Cause.** PostgreSQL takes the side that needs no cast, not even of its length. Silt chose the side by Arrow's types, in which all strings are alike.

**Fix.** If the first plan has such a join, the query is planned again, as for [right joins](q-90-merged-strings.md), and the merged column stands for the right side.

**Test.** The case of F-168, which has every chain of three such strings.

**Cost.** In a query with `USING`, the types of each join of strings are worked out once more. A query with such a pair is planned twice, and a stored view of one changes to the right answer.

**Still open (F-174).** The fixer compared 267 queries with PostgreSQL, and the fix fell short in three forms. Their cases are expected to fail.
- The syntax tree knows a join only by its names. If another join of the query has the same aliases and other types, both keep the left side.
- An element of an array of `CHAR(n)` has a length in Silt and none in PostgreSQL, so the left side is kept beside `unnest`.
- `SELECT k … GROUP BY b.k` gets `42803`, because the first plan fails before any type is known. `GROUP BY a.k` is accepted, and gives the left value.

**Attack.** An independent tester compared about 750 joins of five string types and of computed strings with PostgreSQL and `ca3d9625`, and read some as views that older builds had stored. [A computed `CHAR` can keep the wrong side](f-176-what-an-attack-on-merged-names-found.md).
