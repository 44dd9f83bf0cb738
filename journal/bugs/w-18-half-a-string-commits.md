# W-18: CHECKPOINT and DISCARD commit half of a query string

**Who found it.** The directed review of `d69194e`.

**How it showed.** `INSERT …; CHECKPOINT; INSERT … (NULL)` failed, and kept the first row. What followed also lost its sequence number.

**Cause.** Both committed the implicit block wherever they stood. Even as the last statement, they could fail after that commit, as when the role
may not checkpoint.

**Fix.** They commit first only if they are last, and the right to checkpoint is checked before that. A later failure ends the session.
In the middle of a string, `CHECKPOINT` runs as it does inside `BEGIN`, and `DISCARD` after a write is refused.

**Test.** `truthful_errors::checkpoint_and_discard_do_not_commit_half_of_a_string` and
`a_checkpoint_that_is_cancelled_after_its_string_has_committed_ends_the_session`.

**Cost.** A new refusal, `25001`. A `CHECKPOINT` in the middle of a string no longer folds that string's writes.
