# L-53: A bulk load waits for half an hour if a delta node cannot reach the store

**How it showed.** With every delta node cut off from the store, a bulk load was still waiting after 25 minutes. One such node turned out to be enough.

**Cause.** A load waits until its replicas have the key indexes, and a download waits through any outage. The load's own timeout doubled with each of six attempts, to 31 minutes in all.

**Fix.** A replica gives up its answer once it has received nothing for `store.request_timeout`. So with no replica that reaches the store, the load fails with `40001` after about two minutes. From the second
attempt on, one replica of each tablet is enough, as it is for a swap.

**Tests.** The two cases of L-53, which fail without the fix.

**Cost.** An outage of over two minutes at that step now fails the load, as it does at the earlier steps. A load may commit while one replica of a tablet has yet to fetch its indexes.
