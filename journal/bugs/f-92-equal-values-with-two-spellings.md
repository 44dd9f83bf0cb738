# F-92, F-93: Rows with `JSONB` that are equal differ, and a group loses the sign of its zero (open)

**How it showed.** An independent review of [F-75](f-75-a-row-loses-the-sign-of-a-zero.md) compared rows whose `JSONB` fields were `1.0` and `1`. They were equal for `=`, joins and groups, but not for `IN`, `nullif`, `CASE` or inside arrays (F-92).
And `SELECT v … GROUP BY v` gives `0` for a group whose only value is `-0`, as it does for a column that depends on a grouped key (F-93).

**Cause.** The planner forgets which fields of a row are `JSONB` once the row has passed through a function or into an array. DataFusion groups a float with its sign dropped, and shows that key.

**What is fixed.** `IN` compares such rows by their keys.

**Not fixed.** `array_agg(DISTINCT …)` also sorts such rows by the texts of those fields. The rest of F-92 needs that knowledge in every function that passes a row on. No fix of F-93 was built: every grouping by a float would have to keep a first value beside each key.

**Tests.** The cases of F-92 and F-93.
