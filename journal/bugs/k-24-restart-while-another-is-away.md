# K-24: Writes stopped if one log node restarted while another was away

**It is open.** [Pledges](../pledges.md) let a node restart once the other has been away for 20 s. An attempt to shorten that was taken back, and no fix is possible for a node that stops before it could notice.

**How it shows.** A is away, and B and C go on. B restarts with a sound disk. It waits for A's answer, so there is no majority until A is back.

**Why it waits.** B and C see the same as in this history: C is cut off from A, A and B commit a write, A stops, and B comes back on a copy of its disk from just before that write. If they went on,
the write would be lost, and Silt promises that one old disk loses nothing. `a_write_on_two_nodes_survives_one_being_rolled_back_while_the_other_is_away`, in `crates/log/tests/cluster/recovery.rs`,
is that history. So no rule that looks only at B's disk and at C can be safe.

**Why no fix keeps the other promises.** Take any moment at which B and C go on without A, under any protocol.

1. If C is cut off now and A returns, A and B must commit a write (P52, P58), even if the store is away too (P56). Delta and query nodes may then lose all that they saw of it (P6).
2. So that write can be recorded only on the disks of A and B. Let A stop, and let B come back on a copy of its disk from that moment (P4).
3. B, C and the bucket are now exactly as if B had only been down for that time. No clock tells the two apart, since B may be down for any time.

Whatever goes on in the one history goes on in the other, and loses an acknowledged write (P1). So a fix must give up step 1, and stop writes in another case, or else trust a disk.

[`sudden_restart.rs`](../../crates/log/tests/model/sudden_restart.rs) runs both histories through the model, and checks that B, C and the bucket end exactly alike. It does so too with pledges that stand before the write.

**The attempt, in `c8b3b4c3`.** A pledge is made after 20 s. The model reads no clock, and lets a node pledge at any moment, so safety does not depend on that time. What it buys is step 1 while the store is away,
since B cannot end a pledge without C or the store.

| A | B pledges | what that costs |
|---|---|---|
| refuses connections | at once | We thought nothing of step 1, unless a firewall is refusing. A process that has died must hear from both others when it starts. |
| is silent | after 1.5 s | A returns, C is lost before it hears of that, and the store is away: the log waits for C or the store. That now follows an absence of 1.5 s, where it took 20. |

Long polls brought the news of a death and of an offer at once. The first case then held in 37 runs of 40, and no write was lost in simulation or in an independent test, by a model.
But every restart now made pledges, and that test found four ordinary faults that stopped all writes for it: [A-660](a-660-a-pledge-on-a-hung-disk.md), [A-661](a-661-a-revocation-in-a-slow-store.md), [A-662](a-662-pledges-across-a-cut.md) and [A-663](a-663-pledges-to-old-addresses.md).
Together they are worse than the wait, so it is back. By reading, they can still follow an absence of 20 s, and a second attempt must mend them first.

**What else was considered.**

| idea | why not |
|---|---|
| Trust a disk that reaches its watermark, or all that C has seen of it. | The watermark is copied with the disk, and C saw nothing of the write. |
| Trust it if A refuses connections. | A firewall does that too while A runs, and a machine that has died does not. |
| Acknowledge no write without a node until the pledges stand. | It closes nothing. In the harmful history A and B pledge to each other, and then A is away and B has forgotten. Each silent follower would also stop writes for 1.5 s. |
| Acknowledge no write without a node until the bucket says so. | That would close it. But with the store away, one lost node would stop all writes (P52, P56), and commits would wait for the slowest of three. |

**Tests.** The cases of K-24, of which the first is expected to fail.
