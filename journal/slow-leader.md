# A leader whose disk is slow, and never stalls

## The problem

With syncs of 0.4 s on the leader, the median write took 1.1 s. With the same disk on a follower it took 2 to 6 ms. The leader never gave way, because [the rule for stalls](real-disks.md#a-leader-whose-disk-stalls)
wants one entry to lag by a whole second.

## The options

Only the last was built.

| option | why, or why not |
|---|---|
| Lower `log.max_disk_lag` | One hiccup would then bring an election, by silence, which costs writers a second. |
| Have each node report its syncs' times | It needs a new message, and a follower behind a slow link would look fit. |
| Compare the sums of the two waits over a few seconds | One long hiccup outweighs hundreds of good syncs. |
| **Count the appends that a follower answers long before the leader has synced them** | The leader already waits for both. The follower's time includes the link. |

An append is lost if the leader takes four times as long as the follower, and 50 ms more. A loss scores one and anything else takes off three, so the score rises only if over three in four are lost.
Once a majority have had a score for three seconds, and have eight points, the leader hands over to one of them. It does not fall silent, since its Raft still runs.
A node does this at most once a minute, in case leading is what makes a node slow.

## What it did

These are in virtual time, with eight writers and three seeds each. Each leader had gone within 8 s, and the next one stayed.

| each call to the leader's disk, ms | 100 | 200 | 400 | 700 |
|---|---|---|---|---|
| the worst write until then, ms | 275 | 576 | 1,176 | 2,075 |
| the worst write afterwards, ms | 12 | 12 | 12 | 12 |

On real processes with syncs of 0.4 s, on a busy machine, the median write then took 9 ms, against 1,131 ms before. That is one run of each.

When all three disks took up to 400 ms, at random or exactly, no election came in six runs of two minutes.
