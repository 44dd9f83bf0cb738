# A-11: One delta node that cannot reach the store stops `CHECKPOINT`

**How it showed.** With one of three delta nodes cut off from the store, `CHECKPOINT` failed with `40001` for as long as the cut lasted.

**Cause.** Each job went to the least busy runner, which was the one whose jobs had just failed. A request for packs waited on that node too, and each swap waited 20 s for its indexes.

**Fix.** A delta node whose requests keep failing probes the store. If that takes three seconds, it says so in its heartbeats until a probe is answered. The scheduler then ends its jobs and gives it no
more, unless no other node is better off. It turns down packs, so the other replica writes them, and no swap waits for it.

**Test.** `cut_off::` in the simulation fails without the fix.

**Cost.** A field in the heartbeat. The node falls behind on each tablet that is folded, until it can fetch the indexes. It takes up to 20 s to notice a link that drops packets in silence.

**What is left.** The scheduler writes the manifests, so no checkpoint finishes while the log's leader lacks the store.
