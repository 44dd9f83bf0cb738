# O-141: `silt bench --dir` stopped the cluster that it found, even if it refused to run there

**How it showed.** An independent tester found it while attacking [W-159](w-159-the-demo-overwrites-a-table.md). The benchmark was given the folder of a running cluster, and failed because of its store, or of a table called `games`.
Every node had then been stopped. `ca3d9625` stops them too.

**Cause.** The benchmark ran `silt down` on its folder at the end, whether or not it had started the cluster. Only the demo refuses a folder that has one.

**Fix.** It first asks `silt status`, and does not stop a cluster at the end if one of its nodes was up. A run that is not refused still kills or restarts nodes, if that is what it measures.

**Test.** A case in `tests/bugs/files/folders.py`.

**Cost.** None. A cluster that was running is also left running after a run that succeeds.

**Attack.** An independent tester gave the benchmark new, stopped, running and killed clusters, and interrupted it. It stopped exactly those that had no node up, but a refused run still resizes the cluster (A-125).
