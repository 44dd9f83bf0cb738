# A-1: The answers of a replaced log node still count

**Who found it.** The directed review of `d69194e`.

**How it showed.** A log node that was only cut off was replaced. If the old process was still starting, the log later had two leaders. If the leader then lost its
disk, it could take the old process's short log as its floor. Acknowledged writes were lost in both cases.

**Cause.** A recovering node kept each answer from one round to the next, although the claims under which it was given had changed. And a replaced node
took its name back at every start.

**Fix.** An answer counts only while all three claims are those under which it was given. A node stores that a peer has accepted its claim. If it then
meets a later one, it has been replaced, and stays out.

**Tests.** `crates/log/tests/cluster/replacements.rs` has a script for each of the two cases and one for the restarts, and a random simulation of replacements
among other faults. All fail on the old code.

**Cost.** The old machine no longer comes back by itself when its replacement is gone: the operator removes its `identity`, as its message says. That file has a new field.
