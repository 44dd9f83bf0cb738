# L-182: A node that was started during a `silt scale` outlived `silt down`

**How it showed.** An independent tester of the operator's tools found it. While a `silt scale` waited for one node to leave, `silt start` brought back another that had left. That one ran on, unlisted, after `silt down`. No data was lost.

**Cause.** `silt start` takes no lock, so that it can help a command that waits for a node. `silt scale` deleted the pid files of those that had left, without looking again.

**Fix.** It looks again, and sees out any that run. `silt start` stops its node if the plan has lost that meanwhile.

**Test.** The case, which has query nodes only.

**Cost.** A script that restarts every node that is down can keep a `silt scale` from ending. Two commands that meet within milliseconds can still leave a node behind.

**The attack.** An independent tester scaled both kinds of nodes up and down, and started a killed one, and found nothing. It did not race the two commands.
