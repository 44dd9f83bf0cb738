# O-138: A deposed leader strikes off the objections that its successor keeps

**How it showed.** It was found by reading the fix of [L-150](l-150-an-objection-is-forgotten.md), and then shown with real processes. A leader that had settled an objection was cut off, and its successor put a new one in the catalog.
When the old leader could call out again, it emptied that list up to 11 times in half a second, and the successor put it back each time. That took a `fold.scheduler_interval` of 20 ms. With the default, four runs did not show it.
No row was lost in any run. But until the list is put back it does not bind the other nodes, and a third leader would not inherit it.

**Cause.** The state machine checks other commands against the catalog, but takes any list of objectors. The scheduler is an ordinary client of the log, which follows the latest leader, and it stops only when its own node's Raft has heard of the new term.

**Fix.** The scheduler gives that proposal up as soon as its client knows of another leader. So it goes only to its own node, which cannot commit it once it is deposed.

**Test.** The case of O-138. It is a race, and showed the bug in two runs of four.

**Cost.** None that is known.

**Limits.** The entry itself still names no term, which would take a new command. So a proposal can still get by if the client hears of the successor in the instant between that check and its choice of an address, or if the same node leads again
while the proposal is on its way. The leader then puts its list back within `fold.scheduler_interval`.

**Attack.** An independent tester found no objection that stayed once its node agreed, and the case held in 12 runs of 12. But in half of them the successor inherited the first objection, and a step of the set-up waited for that to lapse.
That took 44 of its 60 seconds, so it was given 150. Such runs did not show the bug, and without the fix the case failed in two of nine. To wait until the first objection is surely settled was tried, and showed it in only one run of 16.

**The longer wait, checked.** Another independent tester, who had not made that change, timed the case on a busy machine. It failed in 2 runs of 16 on `ca3d9625`, and in none of 11 with the fix.
The test was not shown to be wrong: in the 18 runs in which the successor inherited an objection, the wait always took 44 seconds, so the old limit would have served. But that wait fits the minute for which an objection rightly outlasts its node, and no promise bounds it, so 60 seconds left little room.
Since the test was not wrong, its limit is 60 seconds again.
It remains a weak guard, since it showed the bug only in runs that inherited nothing.
