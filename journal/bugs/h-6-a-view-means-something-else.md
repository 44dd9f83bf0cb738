# H-6: In the past, a view shows rows that it has never shown

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A view had `account IN (SELECT account FROM shared)`, and `shared.account` was added after the snapshot. In the past the name fell to the outer table, and the view showed every row.

**Cause.** The view's text was bound again over the old columns, and only a name that meant another column of the same table was caught. The leads were real too: `NATURAL JOIN`, renamed columns, and dropped columns that come back.

**Fix.** Going back is treated as an `ALTER TABLE`, by the code that keeps views right under real ones. The view is rewritten if a name or a place would change, and refused if it uses a column that was absent or of another kind. Filling a later column with nulls was rejected, because `WHERE hidden IS NOT TRUE` would then show everything.

**Tests.** The cases of H-6 in `tests/bugs`.

**Cost.** A view with `SELECT *` that was made after a column was added is refused before that time; it used to lack the column. Each query of the past parses the views whose tables have other columns.
