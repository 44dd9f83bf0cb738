# AD-3: A rollup's changes copy a dictionary's word for each new row

**Who found it.** An independent test of the fixes of the delta, by a model.

**How it showed.** One insert had 8,736 rows with the same text of 100 kB, and then many short ones. The answer for a materialized view was 874 MB, and a delta node of 1 GiB took 2.6.

**Cause.** LM-5's fix counted the texts of dead rows, and of new rows only a default. Joining the new rows of several chunks spells their dictionaries out.

**Fix.** Dictionaries are counted at their full length before they are joined.

**Cost.** A commit with over 32 MiB of such text rebuilds the rollup, even if it would have stayed one dictionary.

**Test.** The same as LM-5's, in `crates/delta/src/tablet/tests.rs`.
