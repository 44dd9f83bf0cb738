# A-522: Changes from before a blocking snapshot are written over it

**Found by** an independent test of connectors, by a model.

**How it showed.** A counter was read as 0, 3, 1, 2, 3. And a row whose key had moved kept another row's large value for good, with no `error`.

**Cause.** Debezium pauses its stream, reads the table as it is then, and goes on from where it paused.

| option | verdict |
|---|---|
| Drop the changes before the snapshot's position | It has the stream's position, so there are none. |
| Drop those before its time | That is by the database's clock, as a Connect with a wrong one showed. But a commit becomes visible after its own time, so one could be lost for good. |
| Leave out the snapshot's rows that have such changes | Nothing tells when those have all come. |
| **Write those before its time in one commit** | A mistake only delays a commit. |

**Fix.** That is in `follow/replays.rs`. A change of key among them that lacks a large value sets `error` until the next snapshot, since the records do not tell whose value the old key has by then.

A snapshot has the time at which its transaction began, so Debezium may read later than that if it stalls. A change of key is therefore doubted up to the sending of the first row.

**Cost.** The source commits nothing until a later change of that table comes, or for ten seconds. An incremental snapshot has none of this.

**Open.** If such changes have over 16 MB, or come further apart, rows can still go back for a while. No wait is long enough, by this argument, which has not been run:

| the topic has the row `c` in a snapshot, and then `b` with an earlier time | the table must |
|---|---|
| `b` and then `c` were committed before the reading, and Debezium stalls before `c` | never show `b` |
| A rewrite made `c`, and `b` was committed but not yet visible, as while it waits for a standby | show `b`, though nothing more comes |

And the rows that trade keys are told of, but are not right until the next snapshot.

**The case that broke under load** was that of rows that trade keys. Its records were not kept, but freezing Connect gave the same symptom in two ways. One is a hang, [Y-64](y-64-a-snapshot-amid-a-transaction.md).
The other was the case's own: it waited for a last row, which can come in the snapshot, and so up to 8 s before the changes that raise the warning. It now waits for a second one.

**Tests.** The cases of A-522 in `tests/bugs`.
