# L-20: A copy of a cluster answers with the original's rows

**How it showed.** An independent review started a copy, with its own ports and store, but none of the delta nodes that its catalog named. It acknowledged 42 rows, and a
`SELECT` gave 44 that had been written to the original. A copy on other machines would meet this, since a node is usually named after its machine.

**Cause.** The copy's catalog had the addresses of the original's delta nodes, and a replica that is down is still asked if no other answers. The two logs have one epoch, so
the original's nodes answered for the copy's LSNs. They would have written its packs into the original's store, too.

**Fix.** A leader that finds every log node at another address than the catalog has first forgets all the addresses there. Until then it gives out no snapshot and hears no report.
A node that belongs to it registers again with its next heartbeat.

**Test.** `no_snapshot_of_a_copy_has_an_address_of_the_original`, in `crates/log/tests/cluster/copies.rs`, fails without the fix.

**Cost.** When all three log nodes move at once, reads start about 0.2 s later, and the other nodes are down for one heartbeat.
