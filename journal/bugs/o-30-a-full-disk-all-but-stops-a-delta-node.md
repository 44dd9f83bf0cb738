# O-30: A delta node that cannot spill takes half a minute to apply a large commit

**How it showed.** An independent review left both delta disks with less than their headroom, and committed 300 MB. Both nodes stayed `up`, and the next
query waited for 15 to over 40 s.

**Cause.** A tablet that is far over the limit spills at the end of each write, and a large commit is many small writes. Each encoded the same run
of 32 MB, which the disk then refused. That was over nine tenths of the node's CPU.

**Fix.** After a refusal, tablets try again only once the chunks have grown by the size of that run. Upkeep still tries at every round.

**Test.** `a_refused_spill_is_tried_again_only_once_the_chunks_have_grown_by_as_much`.

**Cost.** Just after a disk is mended, chunks may take one more run of memory before they spill.
