# A-325: A view that bars members by `pg_auth_members` lets a new member read the past

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** A role that had joined the barred role since the snapshot read the rows.

**Cause.** Only the inquiry functions compared the two times.

**Fix.** A view is refused the system tables that show rights if the reader's roles have changed since the snapshot. Other roles' memberships are read as they were, like any rows.

**Tests.** The cases of A-325 in `tests/bugs/history/past_and_backups.py`.

**Cost.** The refusal does not ask whether the view uses what has changed.
