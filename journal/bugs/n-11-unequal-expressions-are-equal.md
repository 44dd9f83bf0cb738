# N-11: Different expressions compare as equal, and one replaces the other

**Who found it.** The directed review of `d69194e`.

**How it showed.** `s::timestamp` and `s::timestamptz` in one query both gave the first. Of two subqueries over series with other bounds, one was
lost. The same happened to two series of timestamps, and to two `CASE`s whose literals differed only in having a time zone.

**The cause.** DataFusion compares timestamps without their zones, and scans by their names, and it names every series alike.

**The fix.** `pg_cast` takes the name of its type as a further argument. Common expressions are not shared in a plan that has two equal timestamps of
different types. The scan of a series has its arguments in its name.

**The test.** `lookalikes.slt`.

**The cost.** A plan with such a pair of timestamps computes its repeated expressions more than once.
