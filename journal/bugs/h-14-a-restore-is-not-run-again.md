# H-14: An interrupted restore is refused when it is run again

**How it showed.** An independent test of backups, by a model, found it. It said that the store must be empty, after a newer backup, with another `--snapshot`, or once its copy had finished.

**Cause.** The store was claimed for one manifest, and any origin counted as a cluster.

**Fix.** The origin alone decides, so a half-filled store takes any snapshot of the same backup. What an earlier attempt left is garbage. An origin of the same snapshot from which no cluster has started counts as success, and one of another names `silt up`.

**Test.** The cases of H-14.

**Cost.** None.
