# F-92, F-93, S-110, S-111: Rows were compared by their texts, and a group lost the sign of its zero

**How it showed.** An independent review of [F-75](f-75-a-row-loses-the-sign-of-a-zero.md) compared rows whose `JSONB` fields were `1.0` and `1`. They were equal for `=`, joins and groups, but not for `IN`, `nullif`, `CASE` or inside arrays (F-92).
`array_agg(DISTINCT …)` sorted such rows by the texts of those fields (S-110). `json_agg(DISTINCT t)` sorted any rows by the text of their JSON, and so put 12 before 4 (S-111).
And `SELECT v … GROUP BY v` gave `0` for a group whose only value is `-0`, as it did for a column that depends on a grouped key (F-93).

**Cause.** The planner forgot which fields of a row are `JSONB` once the row had passed through a function or into an array. `json_agg` turned each row into JSON before it collected them.
DataFusion groups a float with its sign dropped, and shows that key.

**Fix.** In [`jsonb_rows.rs`](../../crates/query/src/planner/typing/jsonb_rows.rs), whatever gives a row that it was given passes its type on, and that type covers inner rows. `json_agg(DISTINCT …)` collects each row beside its JSON.
A grouping by a float also finds whether all the values of each group are negative, and then shows a zero as `-0`. So only a group in which every value is `-0` has changed.

**Tests.** The cases of these ids.

**Cost.** A grouping or `DISTINCT` of floats keeps one more aggregate for each such key. The first form of that was [S-120](s-120-grouping-by-a-float-lost-its-plans.md). `json_agg(DISTINCT …)` holds each distinct row twice.
A row that holds `JSONB` got `0A000` in a recursive `UNION`, until that was mended ([S-124](s-124-rows-with-jsonb-that-were-refused.md)).
