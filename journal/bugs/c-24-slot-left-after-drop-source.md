# C-24: A run that wakes after `DROP SOURCE` leaves a slot or a publication

**Found by** a review of the documents' caveats, by a model.

**How it showed.** A source's node was paused while it published its tables. The source was dropped, and the publication appeared afterwards.

**Cause.** The log refuses an old run, but PostgreSQL obeys it, and nothing ended a connection that had no slot yet.

**Fix.** A connection that will make anything first takes a shared advisory lock, and then checks its claim. The clean-up ends all that hold the lock before it removes anything.

**Test.** `a_run_that_wakes_after_its_source_is_dropped_leaves_no_slot`.

**Cost.** One more query, and one more read of the log, at each connection. The slot of a paused or failed source still holds PostgreSQL's log, up to `max_slot_wal_keep_size`.
