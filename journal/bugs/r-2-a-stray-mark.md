# R-2: A busy cluster takes an old copy for its store

**How it showed.** An independent test of the fence, by a model, moved every endpoint to an old copy. In 17 runs of 112 the cluster went on there, and afterwards called the original an old copy.

**Cause.** The leader looks at the line and then puts a record, and the endpoint can move in between. A store was judged by its last record alone, so that one put made the copy current.
Tidying had a second gap: a listing after the move named the copy's old records, and deleting them removed all that showed its age.

**Fix.** A mark counts only beside the record before it. The leader looks before each put, and a node has one such put under way at a time, so one move sends at most one record astray.
A mark that follows a gap, as after unwitnessed marks, is renewed before a witness is asked about it. Tidying believes only a listing that has the head.

S3 has no put that depends on another object, which would close the gap itself. To demand the last manifest was rejected, since one lost manifest would then stop a sound store.
A chain of nonces was too: its reads can reach different stores. So an endpoint that moves, moves back and moves again, each time inside that gap and at two successive records, can still make a copy pass.

**Test.** `an_old_copy_never_passes_for_the_store_whenever_the_endpoints_move` in the simulation moves the endpoints after each request in turn. `tests/bugs/store/fence_cases.py` has the real processes.

**Cost.** One more put after a gap in the line. A store that has lost one of its last two records, and also has a much older one left behind, is now taken for an old copy.
