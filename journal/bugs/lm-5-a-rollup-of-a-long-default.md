# LM-5: A rollup of a column with a long default exhausts both delta nodes

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** A column with a default of 100 kB was added to 60,000 unfolded rows and counted in a materialized view. A delete of half the rows took each delta node to 2.6 GiB.

**Cause.** The changes for a rollup copy each dead row's values. Their size was estimated from the chunks, which do not hold a default at all, and hold a dictionary's word once.

**Fix.** The texts are counted before they are copied. Past 32 MiB the answer is that there are too many changes.

**Cost.** The rollup is then built again, as after any large commit.

**Test.** `changes_are_too_many_once_their_copies_of_a_default_or_a_word_are_too_large`, in `crates/delta/src/tablet/tests.rs`.
