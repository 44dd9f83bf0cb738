# L-58: Rows are folded into the mount point of a shared folder that is unmounted

**How it showed.** An independent review put an empty folder in place of a running cluster's store for a few seconds, as unmounting it does. Folds and checkpoints went on. Once the store was back and
the cluster had restarted, the table gave `XX001`.

**Cause.** A put makes whatever folders it needs. The leader began its line of marks again in the empty folder, so [the check before a write](k-30-leader-on-a-copy.md) passed too.

**Fix.** Before and after each put, and when an object is not found, the store looks at its folder. If that is not the one that it opened, and has no object `cluster`, the store counts as away.

**Test.** The case of L-58, which fails without the fix.

**Cost.** Two more system calls for each put to a folder.
