# A-561: `current_role` gives a renamed reader another role's past rows

**Found by** an independent test of the fixes of rights, by a model.

**How it showed.** As A-431 did, through a view that says `current_role`, or asks `current_setting` for the role or the login.

**Cause.** Only the functions were given the name of the snapshot's time. The parser takes a bare `current_role` for a column.

**Fix.** These get it too. If the name of the setting is computed, a renamed reader gets `42501`.

**Test.** `past_readers.every_spelling_of_the_reader_is_the_name_of_the_snapshots_time`.

**Cost.** That refusal.
