# W-179: Repeatable upserts of whole rows were added up to one row that is too long

**How it showed.** An independent tester of [W-170](w-170-partial-updates-that-are-not-measured.md) upserted one key of a table with a `version_column` three times under `REPEATABLE READ`.
Each set every column, and had 7 MB in another of them. The commit got `54000`, which it did not before W-170.

**Cause.** At that level such upserts are merges, and that fix measures them. A change with a version may be ignored, so the measure keeps the longest value of each column.

**Fix.** A merge that sets every column copies nothing, and is measured as an upsert is.

**Test.** A case in `tests/bugs/writes/repeatable.py`.

**Cost.** None.

**Attack.** An independent tester ran over 3,000 transactions of whole and partial upserts near the limit, beside DDL and other writers. None left a row beyond it. Some whose rows would fit still get `54000`, which is [W-182](w-182-replaced-values-count-towards-a-row.md).
