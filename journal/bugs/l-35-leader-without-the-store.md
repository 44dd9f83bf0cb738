# L-35: No checkpoint finishes while the leader cannot reach the store

**How it showed.** An independent review cut only the link between the log's leader and the store. No checkpoint finished, so the log could only grow. After the fix of
[L-22](l-21-fresh-copy-of-the-store.md), a delta node that restarted meanwhile could not fold either.

**Cause.** Only the leader writes manifests and renews the lease, and nothing made it give way.

**Fix.** A leader hands over once, for 30 seconds on end, a checkpoint has been open, it could not list the store, and some delta node that is up has not reported the same.
If the store is away for everyone, the delta nodes say so before then, and the leader stays.

**Test.** L-35's case in `tests/bugs` fails without the fix.

**Cost.** One change of leader. Folds on new nodes wait about 40 seconds for it, after a checkpoint has come due.

**What was left.** The heir was not chosen by its link, and a leader that could list the store but not put to it stayed. [L-51 and L-52](l-51-heir-without-the-store.md) replaced this rule.
