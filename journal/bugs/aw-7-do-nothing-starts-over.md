# AW-7: `DO NOTHING RETURNING` started over for rows that it left alone

**How it showed.** An independent test of the fixes of raced writes, by a model, added one key beside 500,000 old ones, of which a client kept writing one. The statement ran three times, and that client waited for all of the last.

**Cause.** The fix of [WR-3](wr-3-an-upsert-does-not-guard-skipped-rows.md) put the skipped keys of every lone `DO NOTHING` in its read set. Only a repair by key needs them, and with `RETURNING` or under `REPEATABLE READ` there is none.

**Fix.** They join the read set only where such a repair can happen.

**Cost.** None.

**Test.** `do_nothing_does_not_start_over_for_a_row_that_it_left_alone` in `tests/bugs/writes/raced_rows.py`.
