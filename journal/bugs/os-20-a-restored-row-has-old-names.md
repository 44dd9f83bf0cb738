# OS-20: A dumped view's whole row has a column's old name in PostgreSQL

**Who found it.** A model, by reading. Another reproduced it.

**How it showed.** A view had `a` and `to_jsonb(t)`, and `a` was then renamed to `b`. Silt's JSON has `b`. The dump's view, restored into PostgreSQL, has `a`, with no error.

**Cause.** A view follows a rename by reading its table through a subquery that gives the old names back. Silt's planner takes a whole row from the table under that subquery, and PostgreSQL's from the subquery.

**Open.** Two fixes were weighed, and neither was built. A further column for the row would show in a `*`. A correlated subquery in the row's place would have to be read back by Silt too, in grouped views as well.
The cure is to rename the references in the view's own text. Until then, replace such a view before a dump.

**Test.** `altered_rows.a_whole_row_is_restored_with_the_present_name_of_a_renamed_column`, which is expected to fail.
