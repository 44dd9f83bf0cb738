# A-782: After `RENAME COLUMN`, a grouped view is restored into PostgreSQL as nulls

**How it showed.** An independent test of dumps, by a model, renamed a column that a view selected through its grouped key. PostgreSQL refused the view, and kept its placeholder.

**Cause.** The view then sees its table through a subquery of the old names. Only in Silt does that keep the key.

**Fix.** Such a view is shown with those columns in its `GROUP BY`. It is still listed as needing the key, so a column that the completion misses does not fail a restore into Silt.
The forms that cannot be completed are left in [L-196](l-196-views-that-are-not-restored-or-replaced.md).

**Test.** Its case in `tests/bugs/dumps/spelled_views.py`.

**Cost.** None that was measured.
