# L-179: `silt sql --dir` and `silt load --dir` could reach another cluster

**How it showed.** An independent tester of the operator's tools found it. While one cluster was down, a second was given the same default port. `silt sql` with the first one's folder read the second, and `silt load` overwrote its rows.
`SILT_URL` also outranked an explicit `--dir`. Its fixer found that `silt settings --dir` asked the other cluster too.

**Cause.** They took the ports from the plan, without asking whether the cluster's own processes had them.

**Fix.** They use only nodes that hold the lock on their pid file. Either option outranks both variables. `silt start` and `silt scale` needed no change, since a node refuses a log that is not its store's.

**Test.** The two cases.

**Cost.** `--dir` works only where the nodes' processes can be seen, so not from another container. Use `--url` there.
A node that `silt start` starts beside the other cluster still counts as running for the moment before it gives up.

**The attack.** An independent tester used `sql`, `load` and `settings` with a relative folder, `SILT_DIR`, a killed first node and a stopped cluster, and found nothing.
