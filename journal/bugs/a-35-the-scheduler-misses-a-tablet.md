# A-35: The leader misses that a tablet was written or dropped

**How it showed.** In an independent audit the log's leader panicked, with a tablet in hand that had been dropped. A case with no fault did the same after 26 drops. Of a hundred tables that were
each written once, the 33rd and the 65th were never folded. That part is older, but the panic came with [the fix of F-35](f-35-a-checkpoint-waits-for-minutes.md), which looks each changed tablet up.

**Cause.** The scheduler finds what has changed by comparing two persistent maps. In `imbl` 6.1 that comparison skips the first entry after a node that the maps share
([jneem/imbl#161](https://github.com/jneem/imbl/issues/161)). `==` is built on it, so two catalogs that differed could also be called equal.

**Fix.** `imbl` 7.0.2, which has upstream's fix. A guard on the look-up would have hidden only the panic.

**Tests.** Both cases of A-35, which fail without the fix. `every_change_to_a_copy_of_a_map_is_found` changes each key of maps of several depths, in case a later release does the same.

**Cost.** None.
