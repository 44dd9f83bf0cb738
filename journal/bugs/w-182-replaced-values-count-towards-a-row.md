# W-182: Values that later versions have replaced count towards the limit on a row (open)

**How it showed.** An independent tester of [W-179](w-179-whole-rows-that-were-added-up.md) upserted one key of a table with a `version_column` three times in a transaction. The first put 9 MB in a column, the second emptied it, and the third put 9 MB in another.
The commit got `54000`, though the row never had more than 9 MB. So can upserts of whole rows, if another transaction adds a column before their commit. `ca3d9625` does the same.

**Cause.** A change with a version may be ignored, so the measure of a partial update keeps the longest value that each column has had.

**Why it is open.** It was found shortly before the release, and no fix has been tried. Nothing is written, and it takes values of megabytes.

**Test.** A case in `tests/bugs/writes/repeatable.py`, which is expected to fail.
