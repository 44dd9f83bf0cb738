# A-50: `silt scale` takes a delta node that crashes while it retires for one that has retired

**How it showed.** It was found by reading. With `delta-3` killed while it drained, `silt scale --role=delta 2` reported success and removed the node's folder, although its tablets had only one other replica.

**Cause.** The command waited only for the process to end.

**Fix.** A node that has retired leaves the file `retired` in its folder. Without it the command fails, and says to run it again, which starts the node and retires it.

**Test.** The case of A-50.

**Cost.** A node that still runs an earlier release leaves no such file, so the command has to be run twice for it.
