# D-125: A declared `NUMERIC(38,16)` did not round to the nearest

**How it showed.** In an independent review of an attempt at [D-23](d-23-long-number-stored-as-a-short-one.md), before any release. Such a column stored `0.99999999999999999999` as `0.9999999999999999`, and such a cast made
`0.3000000000000001` of `0.30000000000000004`. A row that an earlier release had stored as `0.3` would no longer equal its feed, and feeds of floats would show digits that neither PostgreSQL nor their source has.

**Cause.** The attempt rounded a plain `NUMERIC` away from short numbers, and the catalog has one type for both.

**Fix.** The attempt is undone. A new type would spare new columns, but no old column records which of the two it was declared as.

**Test.** `digits.a_declared_scale_of_16_rounds_to_the_nearest`.

**Cost.** D-23 is as it was.
