# AH-2: Copies that wait for their turn behind a full delta keep their locks

**Who found it.** An independent test of [the leases](../leases-in-the-origin.md), by a model.

**How it showed.** Twelve sources copied on one node while the delta was full. The eight that had a turn let go of their tables, and three others still held theirs after 130 s.

**Cause.** A reader that waited for a turn counted as idle, and so was renewed, however long those ahead of it stood still.

**Fix.** It is renewed only if some copy of its node has written rows since it last looked.

**Cost.** None.

**Test.** `held_up_copies.copies_that_wait_for_their_turns_behind_a_full_delta_let_go`.
