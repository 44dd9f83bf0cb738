# A-11: One delta node that cannot reach the store stops `CHECKPOINT`

**How it showed.** With one of three delta nodes cut off from the store, `CHECKPOINT` failed with `40001` for as long as the cut lasted.

**Cause.** Each job went to the least busy runner, which was the one whose jobs had just failed. A request for packs waited on that node too, and each swap waited 20 s for its indexes.

**Fix.** A delta node whose requests keep failing probes the store. If that takes 15% of `store.request_timeout`, or by default three seconds, it says so in its heartbeats until a probe is answered. The scheduler then ends its jobs and gives it no
more, unless no other node is better off. It turns down packs, so the other replica writes them, and no swap waits for it.

**Test.** `cut_off::` in the simulation fails without the fix.

**Cost.** A field in the heartbeat. The node falls behind on each tablet that is folded, until it can fetch the indexes. It takes up to 20 s to notice a link that drops packets in silence.

**A first attempt** waited three seconds whatever the setting, and so ended jobs that had been told to wait for the store. `outages::sixteen_clients_…` showed that on a busy machine.
A leader that lacks the store is [L-35](l-35-leader-without-the-store.md).
