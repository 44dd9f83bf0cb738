# F-38: A few huge arrays among many nulls outgrow a delta node

**How it showed.** Three files each had 22 arrays of a million items, and 60,000 nulls. Their rewrite took a node of 1 GiB to 1,158 MiB.

**Cause.** Slices were sized by the block's average array ([F-21](f-21-arrays-are-read-back-whole.md)), so one had all the items.

**Fix.** A block of over four million items is decoded a row at a time. The reader cannot learn the rows' lengths beforehand.

**Test.** `delta.files_with_a_few_huge_arrays_among_nulls_are_rewritten_within_the_memory`.

**Cost.** Such blocks, whose arrays average over 64 items, are slower to decode. That has not been timed.
