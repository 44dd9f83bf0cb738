# X-70: A new column took over a name in another role's view

**How it showed.** An independent review read the check of views. A view of `silt` showed a secret only `WHERE EXISTS (SELECT 1 FROM t WHERE ok)`, and `ok` was the secret's column. The owner of `t` made the view
fail for a moment, added a column `ok`, and then read the secret. It could do so with another `DateStyle`, or by breaking a view of its own under it. By accident, the first also changed what an honest view meant.

**Cause.** An `ALTER` left alone any view that its session could not plan. `CREATE OR REPLACE VIEW` did the same to the views above one that it could not plan.

**Fix.** Views are planned in the default order of dates. One that still cannot be planned is checked by its text, and is always rewritten to see the columns that it saw. Nothing says which columns
an unplannable view had, so only a role that owns every view above it may replace it.

**Test.** The case of X-70.

**Cost.** That refusal, with `2BP01`. An unplannable view now also stops its columns from being dropped.
