# F-94: An aggregate that is ordered by a row overlooks null fields

**How it showed.** In an independent review, `array_agg(k ORDER BY (a, b), k)` had a wrong order if the query was spread and a field was null. With an array in the row, it and `DISTINCT ON` gave `XX000`.

**Cause.** DataFusion merges the parts of such an aggregate by comparing values one at a time, and that comparison skips a null field.

**Fix.** Such a row is ordered by its key in bytes, as an array is.

**Test.** The case of F-94.

**Cost.** None.
