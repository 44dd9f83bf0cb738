# I-8: A fresh update was taken for a repeat

Found by a review of sources, by a model, and shown by an independent test. An update of a row that Silt lacked was dropped, where it should have stopped the source.

**Cause.** Its LSN was below that of a delete which had committed before it.

**Fix.** That guess is gone. Changes are ordered by their commits.

**Test.** The cases of I-8 in `tests/bugs`.

**Cost.** None.
