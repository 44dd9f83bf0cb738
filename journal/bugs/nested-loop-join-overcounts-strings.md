# A nested-loop join counts its strings eight times

**How it showed.** Once such joins no longer spilled, the case of K-4 got `53200` on a node of 1 GiB, for a build side of 19 MB.

**Cause.** The join counts all the buffers of each batch that it keeps, and the eight batches of a block share theirs.

**Fix.** The strings of its inputs are copied out of buffers that are mostly other rows'. An input that is itself a join is left as it is.

**Test.** The case `a_cancelled_join_gives_its_threads_back`.

**Cost.** Each such string is copied once.
