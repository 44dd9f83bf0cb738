# M-3: A replaced view keeps its old rollup

**How it showed.** An independent test of dashboards, by a model, corrected `ARRAY['sale, gift']` to two elements, and the counts stayed.

**Cause.** A rollup's fingerprint was made of printed expressions, and a printed array has no quotes, nulls or type.

**Fix.** Each literal goes into the fingerprint by its type and its bytes in Arrow's row format.

**Test.** Its cases in `tests/bugs/rollups/dashboards_cases.py`.

**Cost.** Every fingerprint changes, so saved rollups are built again once. That also discards any that were wrong.
