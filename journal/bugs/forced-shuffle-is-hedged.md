# A forced shuffle is hedged, so a test waits for a retry that never comes

**How it showed.** On a busy machine, `workers::so_does_one_that_is_lost_in_mid_shuffle` once failed with "the object store is away". The test ends its outage only
when an attempt has been counted as failed.

**Cause.** `silt.distribute = always` waits for a worker that is slow or silent, but `shuffle`, which is to be the same in stages, did not. If setting up took long enough for
blocks to get second holders, and the worker was silent for a moment before its connections closed, the attempt was hedged. One that fails beside its hedge is not counted.
The failed run left no logs, so this is from reading, and from the new test.

**Fix.** Both modes wait. The old test is unchanged.

**Test.** `workers::a_forced_shuffle_is_not_hedged_even_once_blocks_have_second_holders`.

**Cost.** None outside those modes, which are for tests.
