# Replacing a lost leader sooner

## The problem

Writes and queries stopped for 1.3 to 1.6 s when the leader was killed, paused or cut off. An openraft follower waits out the leader's lease of 800 ms, and then 400 to 800 ms more,
however it was lost. The goals were 0.5 s after a kill, and 1.5 s after a silence, for a whole zone too, and with no more needless elections.

## The options

| option | verdict |
|---|---|
| Shorter timers | Not tried. To meet 0.5 s, a leader would have to be deposed for any hiccup of 0.3 s. |
| Campaign as soon as a connection is refused | The other follower refuses its vote until its lease has run out, and both would campaign at the same moment. |
| **Followers ask each other first, and the one with the longest log takes over as in a handover** | Chosen. A handover's ballot overrides the lease. Our reads confirm the term with a majority, so nothing relied on it. |

Each change by itself, as the longest wait of a write or a snapshot over 30 simulated seeds:

| fault | before | after |
|---|---|---|
| The leader is killed. | 1,574 ms | under 250 |
| The leader is cut off. | 1,643 ms | under 1,150 |

**Our first poll only asked whether the leader's process was voting.** A leader that restarted within a few milliseconds said yes, and the wait was 1,526 ms again. The poll now names the term.
At first a follower also asked the others only between two polls. If they had not yet lost the leader, that cost a whole poll more, and one seed took 1,173 ms. The two now run side by side.
And it waited for every answer. With two of five voters gone, that ran into Raft's own timers, and took up to 1,857 ms. It now waits only 20 ms beyond a majority.

## Slow disks

We expected disks that stall together to bring an election, believing that openraft answers a heartbeat only after the syncs before it. So we had followers answer heartbeats from memory.
That gained nothing: `disks_that_stall_together_bring_no_election`, with stalls of up to 4 s, passed with it switched off. openraft 0.10.2 waits only for the entry that the heartbeat names. We removed it.

## A whole zone

A paused zone costs a query several waits, and they came one after another: for a snapshot, and then 1.25 s for a worker that has no warm standby. That was read from the code, and not measured.
A query node now keeps probing one worker of each other zone, and gives workers in zones up after 1 s, so the two waits overlap. It costs ten small calls a second for each zone.

## With real processes

`tests/bugs/log/time_zone_loss.py` gives the longest gap of a client that asks every 20 ms. These are two rounds of an unoptimised build, at 2,000 changes a second, on nine cores of a busy machine.

| fault | a write, s | a small read, s | a scan on all nodes, s |
|---|---|---|---|
| The leader is killed. | 0.15, 0.16 | 0.11, 0.16 | 0.12, 0.33 |
| The leader is paused. | 1.19, 1.14 | 1.25, 1.13 | 1.31, 1.19 |
| Its zone is killed. | 0.15, 0.14 | 0.14, 0.15 | 0.20, 0.16 |
| Its zone is paused. | 1.09, 1.12 | 1.11, 1.11 | 1.07, 1.51 |
| Another zone is killed. | 0.07, 0.07 | 0.08, 0.09 | 0.22, 0.27 |
| Another zone is paused. | 0.06, 0.06 | 0.07, 0.06 | 1.04, 1.09 |

At 400,000 changes a second we have only single runs, of an optimised build with nodes of 2 GiB, on nine cores that other work shared, at a load average of 140 to 230.

| fault | a write, s | a small read, s | a scan on all nodes, s |
|---|---|---|---|
| The leader is killed. | 0.22 | 0.18 | 0.38 |
| The leader is paused. | 1.08 | 1.04 | 1.20 |
| Its zone is killed. | 0.40 | 0.57 | 0.53 |
| The same, in a run that could not hold the stream. | 0.40 | 0.68 | 1.02 |
| The same, after a delta node of another zone had fallen far behind. | 0.48 | over 4 | 3.57 |
| The same, in the first run. | **refused for over 20** | 0.60 | 0.56 |

A last run had delta nodes of 6 GiB, a million orders, and a load average of about 45. The leader's zone was paused twice, for gaps of 1.04, 0.88 and 1.18 s, and of 1.03, 1.03 and 1.13 s. Whole dashboards took up to 1.84 s.
When it was killed they were 0.48, 0.44 and 0.70 s. **So queries still miss 0.5 s after a zone is killed at the full stream,** on cores where an undisturbed dashboard takes 0.2 to 0.4 s. We did not trace where that time goes.

**The refusals.** We did not record their message, and they did not recur, so their cause is inferred. A delta node that takes on a tablet shows as `starting`, and a later run had two in that state under the stream. If its partner
is then lost, no replica counts as serving, and the lost node's last figures bind writers, with everything that has been written since added to them. The rebuilding of a lost zone's tablets would bring that about
by itself. Now a replica that still gives figures stands in for an absent one. `a_lost_delta_nodes_budget_does_not_bind_while_its_partner_takes_on_a_tablet` failed before that.
