# W-50: A Flush gets no reply while half a Close follows it

**How it showed.** In an independent review of [W-20](w-20-flush-before-sync.md). A client sent a write, `Flush` and the first bytes of a `Close`, and waited for ever.

**Cause.** The search for a `Sync` waited for the body of any message whose header had come.

**Fix.** After a `Flush` it looks only at whole messages.

**Test.** The test of the extended protocol in `crates/silt/tests/cluster/protocol.rs`.

**Cost.** None.
