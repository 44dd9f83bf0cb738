# K-24: Writes stopped if one log node restarted while another was away

**[Pledges](../pledges.md) fixed it,** for a node that has been away for 20 s. They are the last idea below. It stays open for a restart before that, which the argument below rules out.
The rest of this page is from before the fix.

**How it shows.** A is away, and B and C go on. B restarts with a sound disk. It waits for A's answer, so there is no majority until A is back.

**Why it waits.** B and C see the same as in this history: C is cut off from A, A and B commit a write, A stops, and B comes back on a copy of its disk from just before that write. If they went on,
the write would be lost, and Silt promises that one old disk loses nothing. `a_write_on_two_nodes_survives_one_being_rolled_back_while_the_other_is_away`, in `crates/log/tests/cluster/recovery.rs`,
is that history. So no rule that looks only at B's disk and at C can be safe.

**Why no fix keeps the other promises.** Take any moment at which B and C go on without A, under any protocol.

1. If C is cut off now and A returns, A and B must commit a write (P52, P58), even if the store is away too (P56). Delta and query nodes may then lose all that they saw of it (P6).
2. So that write can be recorded only on the disks of A and B. Let A stop, and let B come back on a copy of its disk from that moment (P4).
3. B, C and the bucket are now exactly as if B had only been down for that time. No clock tells the two apart, since B may be down for any time.

Whatever goes on in the one history goes on in the other, and loses an acknowledged write (P1). So a fix must give up step 1, and stop writes in another case, or else trust a disk.

**What was considered.** None of these was built.

| idea | why not |
|---|---|
| Trust a disk that reaches its watermark, or all that C has seen of it. | The watermark is copied with the disk, and C saw nothing of the write. |
| Trust it if A refuses connections. | A firewall does that too while A runs, and a machine that has died does not. |
| While A is away, B promises C to ignore A until C releases it. | That is safe. But if C is then lost and A's partition heals, A and B cannot go on, and today they can. |
| The same, but B may take its promise back by a conditional put in the bucket. | This may work. It gives up step 1 while the store is away, and is a new protocol that needs model checking first. It does not help if B restarts before it has promised, as in the case. |
