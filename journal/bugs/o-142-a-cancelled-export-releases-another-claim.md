# O-142: A cancelled export releases the claim of the next

**How it showed.** An independent tester of [O-140](o-140-an-export-cancelled-at-its-end.md) cancelled an export while the store's reply to the delete of its claim was held up. The folder was emptied by hand, and exported to again.
The reply then came, and the first export deleted the second one's claim. A load took 368,928 of 500,000 rows and reported success. The second export itself ended complete.
Without the cancel, or before that fix, the load got `55000`. `ca3d9625` takes a part of any export that is running.

**Cause.** An export that claims its folder again takes a claim that is already there for its own, or for that of an export which must fail. That is not so once the folder has been emptied.

**Fix.** The clean-up releases a claim only if it made that claim, or if a request of its own has failed and so may have left it.

**Test.** A case in `tests/bugs/files/folders.py`.

**Cost.** None is known.

**Limits.** A claim names no owner, so after such a failed request it can still be another's.

**Attack.** An independent tester cancelled exports while the new claim's reply was lost, its put failed or its release was refused. No claim or part was left, but a rival's release can still expose a part, as before (A-123).
