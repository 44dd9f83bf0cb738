# K-201: A hung disk takes all of a delta node's threads, and folds wait for it

**Found by** a review of the documents, by a model, as a lead with no case.

**How it showed.** With every read and write of one node hung, its threads for the disk were soon all taken. Forty sessions still read and updated within half a second, through the other replica.
But `CHECKPOINT` took 20 s, although the node had reported itself down after ten.

**Cause.** Jobs had asked it to fetch their key indexes while it was up, and waited for `fold.index_timeout`.

**Fix.** The node ends those calls once it has found that its disk has failed.

**Not changed.** The threads stay taken until the disk answers. They are at most 16, and neither heartbeats nor the check of the node's health need one. A tablet cannot apply the log without its disk, so spare threads would gain nothing.

**Test.** The case of K-201.
