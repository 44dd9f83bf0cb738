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

**Cost.** The source commits nothing until a later change of that table comes, or for ten seconds. If such changes have over 16 MB, or come further apart, rows can still go back for a while. An incremental snapshot has none of this.

**Tests.** The cases of A-522 in `tests/bugs/cases.txt`.

The case of rows that trade keys was counted as fixed, and then broke in a whole run at a load of over 200. So that part is open too.
