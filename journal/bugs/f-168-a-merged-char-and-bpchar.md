# F-168, F-174: An inner join merged a `CHAR(n)` and a `BPCHAR` with the padding of the first

**How it showed.** An independent tester compared 100 combinations of string types and joins around [F-156](f-156-a-merged-string-in-a-wildcard.md). In `a JOIN b USING (k)` of a `CHAR(3)` and a `BPCHAR` of no length,
`k` was the left value, and in PostgreSQL the right one. They differ only in trailing spaces. A union plays no part, and the last release has it too.

**Cause.** PostgreSQL takes the side that needs no cast, not even of its length. Silt chose the side by Arrow's types, in which all strings are alike.

**Fix.** If the first plan has such a join, the query is planned again, as for [right joins](q-90-merged-strings.md), and the merged column stands for the right side.

**Cost.** In a query with `USING`, the types of each join of strings are worked out once more. A query with such a pair is planned twice, and a stored view of one changes to the right answer.

**Attack.** An independent tester compared about 750 joins of five string types and of computed strings with PostgreSQL and `ca3d9625`, and read some as views that older builds had stored. [A computed `CHAR` can keep the wrong side](f-176-what-an-attack-on-merged-names-found.md).

**F-174.** That fix fell short in three forms, which are now refused.
- The syntax tree knows a join only by its names, and another join of the query may have the same aliases and other types.
- An element of an array of `CHAR(n)` has a length in Silt and none in PostgreSQL.
- `GROUP BY a.k` gave the left value. `GROUP BY b.k` gets `42803`, because the first plan fails before any type is known.

**Test.** The case of F-168, which has every chain of three such strings, and those of F-174.
