# L-36: A log node that is slow to hear from the others refuses the operator's consent

**How it showed.** An independent review restarted three log nodes with `log.accept_loss_after_lsn` after the log had gone back, and delayed the questions of one. The other two
went on, and that one refused to start.

**Cause.** A consent names the log's end. The two had elected a leader, so the end had moved, while the third still had its note that the log had gone back.

**Fix.** A node that has consent clears its own note, and then waits until the others have cleared theirs. So the log does not grow before all have used the consent.

**Test.** `a_consent_holds_for_a_node_that_hears_from_the_others_late`, in `crates/log/tests/cluster/losses.rs`, fails without the fix.

**Cost.** Such a start takes about a second longer. If one log node is not given the consent, the others now wait for it.
