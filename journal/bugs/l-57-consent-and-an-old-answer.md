# L-57: A log node that has used the operator's consent refuses it a moment later

**How it showed.** An independent review of [L-36](l-36-consent-that-comes-late.md) cut links in turn while three log nodes started with `log.accept_loss_after_lsn`. Two went on, and the third refused to start.

**Cause.** It checked the consent again in each round of waiting for the others. It then had an old answer from one peer, which still had its note, and a new one from the other, whose log had grown.

**Fix.** A node that has used the consent only waits for the others' notes to be cleared. It does not judge them again.

**Test.** `a_consent_holds_for_a_node_that_has_an_old_answer_and_a_new_one`, in `crates/log/tests/cluster/losses.rs`, fails without the fix.

**Cost.** None.
