# A-123: A load takes part of a cancelled export once a rival has released its claim

**How it showed.** An independent tester of O-142 began two exports to one empty folder. The second one's claim was held up until the first, cancelled at its end, had released its own.
The second failed with `58P02` and released the claim while the first still deleted its parts. A load then took 131,072 of 500,000 rows and reported success. It needs a cancel, a rival and a slow store.
Without the rival, the load is refused (the case of O-140). `ca3d9625` and the build before O-142's fix do the same, so no fix caused it.

**Cause.** `claim_again` relies on a claim that is another export's, and that one releases it as soon as it sees these parts.

**Fix.** A load no longer depends on the claim to know that it has all the parts. Each part but the last has `-more` in its name, and the numbers must run from zero, so no proper subset passes.
A count in the last part's name alone would not do: the clean-up deletes that part first, and what is left would look like an export of an earlier release, which must still load. It costs no request.

**Test.** Its case, `saved_files.an_export_that_lacks_a_part_is_not_loaded`, and a unit test of every subset of four parts.
