# L-174: `silt up` could not be interrupted while it removed nodes

**How it showed.** An independent tester of the operator's tools found it. After Ctrl-C of `silt up --query-nodes 1`, `silt scale 2` reported two nodes while the second was leaving.
After Ctrl-C of `silt up --delta-nodes 2`, the same command failed with "delta-3 has stopped".

**Cause.** The fix of O-9 was only in `silt scale`. Neither `silt up` nor the autoscaler noted which nodes it was changing, and `silt up` waited for a retiring node to come up.

**Fix.** All three write that note. `silt up` sees such a delta node out, and starts it again.

**Test.** The three cases. None interrupts the autoscaler.

**Cost.** A repeated `silt up` starts a node that has just retired, only to retire it again.

**The attack.** An independent tester killed or stopped the autoscaler while it drained a node, and then ran `silt scale`, `silt up` or `silt start`. All eight runs ended with the nodes that were asked for.
A restarted autoscaler leaves the note until the next `silt up` or `silt scale`.
