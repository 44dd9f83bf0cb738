# F-168: An inner join merges a `CHAR(n)` and a `BPCHAR` with the padding of the first (open)

**How it showed.** An independent tester compared 100 combinations of string types and joins around [F-156](f-156-a-merged-string-in-a-wildcard.md). In `a JOIN b USING (k)` of a `CHAR(3)` and a `BPCHAR` of no length,
`k` is the left value, and in PostgreSQL the right one. They differ only in trailing spaces. A union plays no part, and the last release has it too.

**Cause.** PostgreSQL takes the side that needs no cast, not even of its length. Silt chooses the side by Arrow's types, in which all strings are alike.

**Not fixed.** No fix has been tried. It would need the second planning that [right joins](q-90-merged-strings.md) have, for every inner join of strings.

**Test.** The case of F-168 is expected to fail.
