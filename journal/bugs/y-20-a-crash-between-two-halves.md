# Y-20: A crash between the halves of a change of key stopped the source

Found by a model, while it fixed Y-1 and C-4. The source stopped for a missing row with large values, and a new copy stopped there too. This or Y-6's cause is probably why Debezium's crash case once stopped on a very busy machine, whose error was not kept.

**Cause.** If the crash lost the second half, the first was written alone: at once if repeats followed it, or else after 30 s, which a restart of Connect can exceed.

**Fix.** A half that repeats follow is passed over, since both are still to come. Otherwise it waits until every partition is past it, or for ten minutes. The random test then showed that the other half may be in a partition that Silt has yet to hear of, so it counts them again first.

**Test.** The cases of Y-20 in `tests/bugs`.

**Cost.** A half whose other was filtered out holds up a quiet topic for that long.
