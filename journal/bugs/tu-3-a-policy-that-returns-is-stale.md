# TU-3: A policy that `UNDROP` or a clone brings back can pass every row

**Found by** an independent test of row-level security, by a model. No release had it.

**How it showed.** With `team IN (SELECT team FROM members …)`, the table was dropped, `members.team` was renamed, and the table was undropped. Every tenant then read every row. A clone of the past did the same.

**Cause.** DDL keeps the text of each live policy in step. One that was away missed that, and only its tables were bound again. The bare `team` then meant the judged row's own column.

**Fix.** Policies that leave a catalog take with them the columns of each table that they read, and the text of each view. When they return, the change since then is applied as one `ALTER`, by the code that does so for live ones.
One that such an `ALTER` would have broken passes no row.

Hiding the judged row's names from subqueries would have mended this text only, and not one whose name has passed to another column.

**Tests.** Its cases in `tests/bugs/security/stale_policies.py`.

**Cost.** A dropped table with policies keeps those schemas, in a new field of the open data version.
