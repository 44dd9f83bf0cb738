# H-4: A restore in place forgets a snapshot with a lifetime

**How it showed.** An independent test of the operator's tools, by a model, found it. A snapshot `FOR 3 DAYS` was gone if it was the last checkpoint.

**Cause.** Every name with an expiry that awaited the restored checkpoint was taken for one that a command had borrowed.

**Fix.** Borrowed names are made in one place, and are known by their form.

**Test.** The cases of H-4.

**Cost.** None.
