# F-12: Commits with no rows take the log past its budget and its memory

**Who found it.** The directed review of `d69194e`.

**How it showed.** With the store away, comments took a log with a budget of 8 MiB to 68 MiB. Replacing a view of 1 MB again and
again took a log node past its memory.

**Cause.** Such commits skipped admission, and their edits stayed in memory until a checkpoint, in no budget.

**Fix.** They are held to the log's budgets, with a tenth more for `DROP`. The edits since the last checkpoint have a budget of
their own in the state machine, which brings on a checkpoint as it fills.

**Tests.** `a_full_log_refuses_commits_without_rows_too_but_lets_a_table_be_dropped` and
`edits_wait_for_a_checkpoint_once_they_fill_their_budget_but_drops_do_not`.

**Cost.** DDL can get `53000`.
