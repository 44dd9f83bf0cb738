# Tasks that run on one query node

**The problem.** Sources, backups and rollups each need something to run on exactly one node, for minutes or for good. The scheduler's loops run in the log's leader, which is the wrong place to
decode a feed. Jobs, loads and pins each have an owner and a clean-up of their own, and a fourth, fifth and sixth of those would differ in small ways.

## Who may commit

| option | why not |
|---|---|
| A lease in time | It needs clocks, and no answer here may depend on one. |
| A generation that rises when the task moves | This was the first design. A node that restarts keeps its name and so its generation, and a commit that the dead process left in doubt could land after the new one has read its position. So could one from a run that failed in the same process. |
| **A generation that also rises at each start** | Chosen. A run begins by claiming the task. That costs one entry in the log, and shuts out all that came before. |

The claim is checked before a commit's sequence number, in the state machine and in the leader's short cut for resends. Otherwise an old run would be told that a transaction was a resend, when
the new run had cut the stream elsewhere.

## What a task holds

Only its kind, its node and its generation. A cursor in the task would have been convenient, but then each commit of each source would edit the catalog, which every node replays. A source's
position can stay in the log's table of sequences, under a name that has the task's id.

## Where it runs

Tasks are counted, and not weighed. One moves when its node is not up, or has over five quarters of an even share. Without the second rule, all tasks would stay on whichever node came up first
after a restart. Without the slack, each node that joins would move some.
