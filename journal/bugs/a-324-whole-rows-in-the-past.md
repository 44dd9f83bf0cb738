# A-324: A view of whole rows means something else in the past

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** `to_jsonb(t) - 'crew'` showed the hidden column under its older name.

**Cause.** A whole row counted as a use of no column, which is right only for `ALTER TABLE`.

**Fix.** In the past, such a view is refused if the table had other columns. Counting the row as a use of every column was tried first, and failed: the planner makes the row from the table under the rewrite.

**Tests.** The cases of A-324 in `tests/bugs/history/past_and_backups.py`.

**Cost.** That refusal, which is `55000`.
