# C-26: A copy starts over at any failure

**Found by** a reading of the documents, by a model. **It is open.**

**How it shows.** A source fails in its second table, and is resumed. It reads 80,000 rows for a first table of 40,000. So a copy that takes longer than the time between faults never ends. No answer is wrong.

**Cause.** A copy is read in one snapshot of the server, which ends with its connections.

**Why it is open.** No fix was tried. One would read the remaining ranges in a later snapshot, and replay the log from the first snapshot to the last into the hidden table. But an update may move a row from a range
that is unread to one that has been read, and PostgreSQL's log leaves out the large values that it did not change. Such rows would have to be read again by key.

**Test.** `an_interrupted_copy_keeps_what_it_has_read` is expected to fail.
