# L-9: The delta has no budget while no delta node is in step

**Who found it.** The directed review of `d69194e`.

**How it showed.** With both delta nodes away, a new leader accepted 38 million rows against a budget of 64 MB. So did the same
leader while the nodes waited for the store.

**Cause.** Admission used only the reports that the leader held, and none meant no limit. The memory for keys that a node had
yet to apply was estimated from what it held, which was nothing if it was empty.

**Fix.** The log saves each delta node's budgets and use, when the budgets change and once for each checkpoint. While no node
is serving, a node without a report binds by those figures plus everything since. The log adds up the keys of each entry.

**Tests.** The two `the_budget_of_a_delta_node_holds` tests of the log's `admission`.

**Cost.** One small entry for each delta node and checkpoint. A new leader may slow writes until its first heartbeats. A cluster
that has just been upgraded has no saved figures until a delta node has been in step once.
