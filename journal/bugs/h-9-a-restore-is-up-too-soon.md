# H-9: `silt restore` says that Silt is up while tables cannot be read

**How it showed.** An independent test of the operator's tools, by a model, found it. After the restore of four delta nodes' tables to two, half gave `40001`.

**Cause.** The old nodes stay as members with no address until they count as lost, and `silt up` waited only for its own.

**Fix.** `silt up` waits until no tablet is only on such nodes, and then for the nodes that took them. Those members count as lost after a sixth of `fold.lost_after`. With no wait at all, the first node to start on many machines would be given every tablet.

**Test.** The cases of H-9.

**Cost.** Such a restore returns some ten seconds later.
