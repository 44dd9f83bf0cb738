# M-2: A threshold that was applied in UTC is trusted in another zone

**How it showed.** An independent test of dashboards, by a model, got 18 for the greatest local hour, where a scan gives 23.

**Cause.** A view's condition was taken for a threshold without asking whether it means the same to the reader.

**Fix.** It is asked, as for every other condition.

**Test.** Its cases in `tests/bugs/rollups/views_cases.py`.

**Cost.** That query scans.
