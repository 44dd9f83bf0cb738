# CI-2: A cancelled export spoils the next one

**Who found it.** An independent test of why CI failed, by a model, at `89f9c351`.

**How it showed.** A finished export could not be loaded, since the claim of a cancelled one had landed late. A cancelled export also took the next one's claim for its own, put a part, and deleted that claim.

**Cause.** All claims were empty, so none had an owner. An export also went on to put what it had encoded before its cancel.

**Fix.** [The claim holds its export's id](../flaky-tests.md#a-claim-that-came-back). Two faults were left after that, and each has a case that showed it. An export now begins no put once its statement has gone.
And one whose claim ended in doubt, as when the store gave only errors, deleted whatever claim was there. It now reads it first, and deletes only its own.

**Cost.** Two reads for an export whose claim is in doubt.

**Test.** The four cases of CI-2, and `exports::a_late_part_of_a_cancelled_export_spares_the_next_export`, which holds a part back, as the older test was meant to.
