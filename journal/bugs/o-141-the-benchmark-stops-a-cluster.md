# O-141: `silt bench --dir` stops the cluster that it finds, even if it refuses to run there (open)

**How it showed.** An independent tester found it while attacking [W-159](w-159-the-demo-overwrites-a-table.md). The benchmark was given the folder of a running cluster, and failed because of its store, or of a table called `games`.
Every node had then been stopped. `ca3d9625` stops them too.

**Cause.** The benchmark runs `silt down` on its folder at the end, whether or not it started the cluster. Only the demo refuses a folder that has one.

**Why it is open.** It was found shortly before the release, and no fix has been tried. The stop is an orderly one, and `silt up` starts the cluster again.

**Test.** The case, which is expected to fail.
