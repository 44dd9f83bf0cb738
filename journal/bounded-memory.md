# Memory that does not follow the base

## The problem

A delta node kept two things for every row of the base. At 100 billion rows, by arithmetic, the sets of dead rows are
12.5 GB and the roots of the indexes about 0.5 GB, for each replica. Neither had a bound.

## Options

A root became one more page under the index cache's clock. For dead rows we weighed three ways, and built the last.

1. **A compressed set.** Smaller only while few rows are dead, so still unbounded, and [it was slow](the-cost-of-apply.md).
2. **The published bitmap on disk, and a hash set of later deaths.** Nothing is written back. But every probe that finds
   a row would ask both, and the set would take several times the four bytes that a tombstone has in the budget.
3. **Pages of 65,536 bits, written back when they are cold.** A probe follows one more pointer. A page's checksum stays in
   memory, so a write that the disk lost is noticed too.

Pages leave only under the tablet's write lock, at upkeep. So the bound can be passed by what a tenth of a second
touches. In return a probe takes no lock, and cannot lose a page between finding a row and killing it.

The children of a split start with their parent's file of pages, which old snapshots still read. Whoever writes first
takes a copy. A rebuild used to read every bitmap at once, and now pages them out as they come.
