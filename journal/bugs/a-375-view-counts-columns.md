# A-375: A view shows another column after `ADD COLUMN … AFTER`

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** A view named a mirror's columns by their places, as in `t AS q (a, b)`. It came to show the new column.

**Cause.** Views followed an addition at the end, but the new copy has its server's order.

**Fix.** Any alteration of a mirror rewrites the views that count its columns.

**Test.** The cases of A-375 in `tests/bugs`.

**Cost.** None.
