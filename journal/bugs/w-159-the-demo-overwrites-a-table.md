# W-159: `silt demo` and `silt bench` overwrote rows of a cluster that they found

**How it showed.** An independent tester of the operator's tools suspected it, and its fixer confirmed it. `silt demo --dir` on a cluster that used the emulator replaced the rows of its table `games`, and stopped the cluster at the end.
Its fixer then found that `silt bench --connect` replaced them too.

**Cause.** Their first load looked only for a table called `orders`. It made the others with `IF NOT EXISTS`, and upserted into any whose columns fitted.

**Fix.** The demo refuses a folder that has a cluster, before it starts or stops anything. The first load also refuses a database that has `games`, `items`, `players` or `progress`. It does not look for the numbered tables, such as `t0003`.

**Test.** Two cases in `tests/bugs/files/folders.py`.

**Cost.** Those two refusals.

**Attack.** An independent tester found that the demo leaves a running or a stopped cluster alone, but that `silt bench --dir` still stops one ([O-141](o-141-the-benchmark-stops-a-cluster.md)).
