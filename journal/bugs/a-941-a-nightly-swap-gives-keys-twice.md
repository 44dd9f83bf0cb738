# A-941: A nightly swap that begins by dropping the last old table gives keys twice

**How it showed.** An independent test of shared sequences, by a model, ran such a swap twice, and inserted into the new table within it. The second got `23505`, or committed, and 500 staged rows then replaced others.

**Cause.** After the drop, the new copy borrows from `t`. But until the commit the log has not moved the sequence of `t` past the one that it shared, so values came from its start.

**Fix.** While its lender still shares a sequence in the committed catalog, a copy draws from that one.

**Test.** Its cases in `tests/bugs/sequences/swap_gaps.py`.

**Cost.** None.
