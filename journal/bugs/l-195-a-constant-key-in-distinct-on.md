# L-195: `DISTINCT ON` could not have `GROUPING` of a constant key

**How it showed.** An independent tester of the fix of [L-181](l-181-two-forms-of-dumped-views.md) found it, and that fix had caused it.
`DISTINCT ON (grouping('a'::text)) … GROUP BY ROLLUP ('a'::text, k)` got `42803`.

**Cause.** The key was marked everywhere but there.

**Fix.** It is marked there too.

**Test.** The case, against PostgreSQL.

**Cost.** None.

**The attack.** An independent tester compared 32 such queries with PostgreSQL. Those with `GROUPING` agreed. It found [L-199](l-199-distinct-on-a-constant-key.md).
