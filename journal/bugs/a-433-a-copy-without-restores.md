# A-433: A copy that lacks `restores/` becomes the store

**How it showed.** An independent test of the fixes of stores, by a model, moved a restored cluster to a copy that ended after `line/`. A later restore in place failed.

**Cause.** The check of a moved store did not ask for the records of restores.

**Fix.** It asks for those of the last restore, which a copy in order of name comes to last. Nothing lists what `revoked/` should have, so that is not checked.
By reading, a move needs none of it. A revocation matters only while a running process keeps its pledge in memory, and a cluster is stopped to be copied.

**Test.** Its cases in `tests/bugs/store/incomplete_copies.py`.

**Cost.** Two requests at a move.
