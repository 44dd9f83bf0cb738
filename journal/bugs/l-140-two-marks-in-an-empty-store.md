# L-140: Two marks that land in an empty store make it pass for the cluster's

**How it showed.** It is what the fix of [L-122](l-122-a-stray-mark-in-an-empty-store.md) left. A case that puts two records of the line by hand ends with every node refusing the original.

**Cause.** Records of the line stood in for the object `cluster`, although any number of their puts can be under way when a store restarts without its disk.

**Fix.** A witness, or a node that starts, also wants an object that must have been there before: `cluster` itself, however damaged, or the last manifest. Otherwise it waits. So no mark in that store counts, and no job or checkpoint ends there.

**Tests.** The cases of L-140. The second shows that a store which has lost only `cluster` still works.

**Cost.** A store that has lost `cluster` and has no last manifest takes no folds until one of them is put back.
