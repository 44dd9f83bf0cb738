# Keeping copies in different zones

Nothing knew which nodes fail together. With five delta nodes in three zones, a fifth of all pairs share a zone, and its loss stops every table that has such a tablet.
A node now names its zone, and the catalog keeps that with its addresses. Only counts were measured here. The time that a cluster takes to resume was not.

**Tablets are placed twice over:** by the log when a table is made, and by the scheduler afterwards. The log decides old entries again when it starts, so its rule must give
the old results for them. It does, without a switch: members from before this have no zone, such a node shares a zone with nobody, and the new sort is stable.

**When only one zone is left,** a tablet gets its second replica there. One replica would also be lost with a single machine. When another zone is back, they are moved apart at once,
without the margin and the ten minutes' rest that a move for balance needs. The price is balance: a zone with one delta node beside a zone with three takes a replica of every tablet.

**A block's second holder** was the node with the next highest hash, which is also where the block goes if its owner is simply left out.

| option | verdict |
|---|---|
| A replica group for each zone | Not built. No query would cross zones, but each zone would need the memory for the whole working set. |
| **The highest hash outside the owner's zone** | Chosen. Owners stay where they were, and two copies are enough. |

Leaving the owner out no longer finds that node, so the router now asks the roster for it. A group whose absent nodes are all in one zone counts as having every block.

**Replica groups** other than the oldest have no second holders, since they stand in for each other. If each spans three zones, a ninth of the blocks have both of their owners in any one.

| option | verdict |
|---|---|
| Give each stripe a zone in each group, by rotation | Not built. A zone with few nodes in some group would take a third of that group's work. |
| **Groups of one zone, when every zone has enough joiners** | Chosen. No hashing changes, and their queries cross no zones. Fifty joiners make three groups instead of two, so one more copy is loaded. |

A wave that is too small for that still forms groups that span zones.

The tests are `with_any_one_zone_away_every_block_is_read_by_a_node_that_holds_it`, `replicas_are_in_one_zone_only_while_no_other_is_up` and the cluster's `zones.rs`.
