# K-56, K-76: Arrays with nulls or with -0 were compared wrongly

**How it showed.** A comparison of the array functions with PostgreSQL, on random values, found that `greatest('{NULL,2}', '{0}')` was `{0}`. `BETWEEN`, `> ALL (SELECT …)`,
`ORDER BY a NULLS FIRST` and `DESC NULLS LAST` also took a null element for the least. `{0}` and `{-0}` differed in `=`, `@>`, `= ANY`, `array_position`, groups and joins, and
`array_agg(DISTINCT x)` kept both zeros.

**Cause.** Only `<` and its like had PostgreSQL's order. Elsewhere Arrow compared the arrays, which puts null elements where it puts null arrays, and compares floats by their bits.

**Fix.** An array is compared and sorted by [a key](../../crates/sql/src/functions/array_order.rs), in the places where an interval already was. The array functions compare elements with one zero.

**Test.** `array_order_and_letters.slt`.

**Cost.** Each comparison or sort of arrays copies them.

**K-76** was a regression of this fix, which an independent review found. An array of floats was refused as a key of grouping sets and in a recursive `UNION`, so a stored view that had one
failed after the upgrade. There each -0 now becomes 0, as that of a lone float does in any group. The test is in the same file.
