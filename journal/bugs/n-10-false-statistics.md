# N-10: Totals are answered from statistics that are not true

**Who found it.** The directed review of `d69194e`.

**How it showed.** `min` of a label gave that of an empty table, `count(DISTINCT …)` gave 1 for no rows, and the `min` of a cast was the cast of the
`min`.

**The cause.** `aggregate_statistics` trusts whatever is marked as exact, and the bounds of a literal are so marked even if there are no rows.

**The fix.** The rule is given only a `count(*)` that stands directly above one of Silt's scans.

**The test.** `lookalikes.slt`.

**The cost.** A count of a union, a cross join or a limit now reads its rows.
