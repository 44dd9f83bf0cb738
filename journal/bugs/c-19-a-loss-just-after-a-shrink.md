# C-19: A node that dies just after a shrink stops dashboards

**How it showed.** In [an `elastic` run](../riding-out-a-loss.md), one of two query nodes was killed 2 s after a shrink, and dashboards waited a minute for the store.

**Cause.** A shrink waited for the new shares in memory, but not for the second copies on disk. The leavers took every other copy with them. A group that left whole waited for nothing.

**Fix.** While leavers wait, each node that stays loads its second copies under the next roster, and only then reports that it has loaded. A group that is dissolved waits for that report too, if only one group will be left.
A second holder now follows the tombstones of those files, which it would otherwise have read from the store.

**A wrong guess.** The first case held on the old build. Its table had only the columns that it read, and it failed once an unread one was added. Probably its files were so small that they came whole with their footers.

**Test.** The two cases of C-19 take the store away when the shrink ends, and kill a node. The old build's query timed out in both.

**Cost.** A shrink to one copy in memory moves up to twice the bytes before it ends, within the same 90 s. Such a fleet keeps some tombstones twice. Neither was timed.

**Not done.** `elastic` now [rides out that kill](../side-runs-on-one-machine.md) on nodes of 2 GiB, but not with more rows on nodes of 1 GiB. A joiner does not wait for its second copies, and a fleet with no disk cache has none. The journal's other remedy, to fetch all of a block's hot columns at a miss, was not tried.
