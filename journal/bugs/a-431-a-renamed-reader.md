# A-431: A renamed reader gets another role's past rows

**How it showed.** An independent test of the fixes of rights, by a model, gave one role the name of another. A view that filters by `current_user` then showed it her rows, in the past and under `REPEATABLE READ`.

**Cause.** `current_user` was today's name, while the snapshot's rows and catalogs have the names of their time.

**Fix.** Within a view of an older snapshot, `current_user` and `session_user` are the reader's name of that time. A newer role whose name was then another's gets `42501`.

**Test.** Its cases in `tests/bugs/security/past_readers.py`.

**Cost.** Such a view shows the old name until the transaction ends.
