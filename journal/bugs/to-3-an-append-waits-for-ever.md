# TO-3: An append that waits for a checkpoint never ends

**How it showed.** An independent test, by a model, took the store away while a `COPY … (APPEND)` waited for a checkpoint. It had no answer after six minutes.

**Cause.** Neither that wait nor the two for the table's jobs had a deadline.

**Fix.** Each fails with `40001` after `fold.checkpoint_interval` and ten times `fold.job_timeout`, which is five and a half minutes by default.

**Cost.** None.

**Test.** `appended_locations.an_append_does_not_wait_for_ever_for_a_checkpoint`.
