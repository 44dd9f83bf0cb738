# A test of what a scan fetches races a split

**How it showed.** The steps of `scans::a_scan_fetches_only_what_it_lacks` missed their counters in 2 of 60 rounds on two busy cores, once with four misses where there should be one.

**Cause.** The test writes 400,000 rows at once to one tablet, and turned folding off only after its `CHECKPOINT`. If that took more than `fold.rate_window`, the tablet had
begun to split. Its file was then rewritten and warmed, and later rows went to four chunks. A pause of 4.5 s at that point gives those four misses.

**Fix.** The system was right. The test turns folding off before it writes, and asserts all that it did before. With that, a pause of 12 s changes no counter.
