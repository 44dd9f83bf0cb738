# A-125: A benchmark that refuses a running cluster has already resized it

**How it showed.** An independent tester of O-141 gave `silt bench --size=smoke --dir` the folder of a running cluster with three query nodes and a table called `games`. The benchmark refused to run, and left two query nodes.
`ca3d9625` removes the node too, and then stops the rest.

**Cause.** `Target::open` runs `silt up` with its own `--query-nodes` before it looks at the tables.

**Fix.** A cluster that is already in the folder is first asked for its tables, with its own options.

**Test.** Its case.
