# L-37: With rare renewals, a node on a copy of the store still takes rows with it

**How it showed.** An independent review ran the case of [L-22](l-21-fresh-copy-of-the-store.md) with `fold.lease_interval=1h`. The node folded rows into the copy, and the table gave `XX001`.

**Cause.** With an interval of over ten seconds a node did not wait to see a renewal, since its write would have timed out.

**Fix.** It always waits, and asks the leader for a renewal meanwhile. It does so by asking for a fold through LSN 0, so no message has changed.

**Test.** L-37's case in `tests/bugs` fails without the fix.

**Cost.** A node's first write may cause one more renewal. A node on a copy asks for one every two seconds until it stops.
