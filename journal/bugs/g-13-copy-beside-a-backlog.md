# G-13: A new copy stops the source if its other tables change by more than the delta holds

**Found by** an independent test of sources with many shards, by a model.

**How it showed.** With a delta of 128 MB, one table took 150 MB of changes while another was copied. The source failed, and again after `RESUME`.

**Cause.** Those changes go with the copy's last commit, whose refusal for its size was not turned into a copy, as that of any other commit is.

**Fix.** It is now, for the tables that changed most.

**Test.** `a_new_copy_outlasts_more_changes_than_the_delta_holds`.

**Cost.** The first table is copied a second time, with the others.
