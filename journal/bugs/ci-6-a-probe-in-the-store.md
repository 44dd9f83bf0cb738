# CI-6: The test of erasure meets a probe

**Who found it.** An independent test of why CI failed, by a model, at `89f9c351`.

**How it showed.** Its search of the store panicked at a kind of object that it did not know.

**Cause.** The test was wrong. A node that starts puts a `.probe` there for a moment, and one that is left waits for the collector.

**Fix.** A probe is searched as plain bytes, and the test always leaves one in the store. The other kinds in the source were read, and the only one that it lacks, a bulk load's `.shuffle`, cannot occur in it.

**Cost.** None.

**Test.** `erasure::an_erased_row_leaves_no_trace_even_in_a_restored_cluster`.
