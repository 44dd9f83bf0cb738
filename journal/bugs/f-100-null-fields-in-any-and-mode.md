# F-100, F-101, F-102: `> ALL`, `mode` and `NULLS FIRST` mistake a row's null fields

**How it showed.** In an independent review of [F-75](f-75-a-row-loses-the-sign-of-a-zero.md), `t > ALL (SELECT t …)` chose the wrong rows if a field was null (F-100).
And `mode()` and `percentile_disc` of rows left out every row with a null field (F-101). In those two and in `array_agg(DISTINCT …)`, `NULLS FIRST` also moved the nulls inside a row or an array (F-102). All are older than that fix.

**Cause.** Arrow takes a null field for the least value, and PostgreSQL for the greatest. The two aggregates skipped nulls with `IS NOT NULL`, which for a row asks about every field.

**Fix.** `ANY` and `ALL` order rows by the keys that arrays have. The two aggregates collect every value, and skip the nulls at one end of the sorted array. With such a null order, rows and arrays are sorted there by their keys.

**Tests.** The cases of F-100, F-101 and F-102.

**Cost.** Those aggregates hold their null values in memory too.
