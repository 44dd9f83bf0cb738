# F-21: A rewrite of a file of arrays outgrows its node

**How it showed.** An independent review folded the table of D-6 a second time. One job took a delta node to 840 MiB. So did one array of 15 million items.

**Cause.** Only writing was done in slices: a block of arrays was still read back whole. And on its way to Arrow each item took 32 bytes in a list.

**Fix.** A block of over a million items is decoded in slices, and the list is gone. A process converts one array of that size at a time.

**Test.** `entry_cost::files_of_long_arrays_and_of_huge_ones_are_rewritten_within_the_limit`.

**Cost.** A scan goes over the items of an array once more. That has not been timed. Slices are sized by the block's average array, which led to [F-38](f-38-huge-arrays-among-nulls.md).
