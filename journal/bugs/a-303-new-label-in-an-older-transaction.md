# A-303: A new label that an older transaction uses costs a copy

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** A transaction wrote a row, another session added a label, and the first then used it. The table was copied again.

**Cause.** A label whose writer had a later id than its user passed for a renamed one.

**Fix.** That of [A-304](a-304-label-takes-anothers-name.md).

**Test.** The cases of A-303 in `tests/bugs`.

**Cost.** None of its own.
