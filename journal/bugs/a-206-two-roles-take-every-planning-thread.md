# A-206: Two roles' statements can keep every thread that plans queries (open)

**How it showed.** It is what the fix of [X-129](x-129-one-role-takes-every-planning-thread.md) left, and was a case of [F-112](f-112-planning-that-goes-on.md). It needs no cancel, so it stays now that that is fixed.

**Cause.** Planning never yields. Each role leaves one thread to the others, and two roles together leave only that of `silt`.

**Considered.** A stop point could hand its thread's queue to a new thread after a second. That needs a bound on such threads, and the role's turn to be given back in the middle of a poll. It was not built.
A timeout or a cancel now frees the threads, and `silt` can always send one.

**Test.** The case.
