# Y-64: A snapshot in the middle of a transaction hangs a Kafka source

**Found by** a model, while it looked for the reason why a case of [A-522](a-522-changes-from-before-a-snapshot.md) had broken once under load.

**How it showed.** Rows traded keys while a blocking snapshot was asked for, and Connect was frozen for moments. In 2 runs of 3 the source then took nothing more. It was `following`, with no `error`, and only its lag grew.

**Cause.** Debezium had paused its stream after the first change of a transaction. The rest of that transaction is sent after the snapshot, but its position sorts before it.

```text
partition 0    row 3   delete 3        held up, as it is later than the half that waits
partition 1    row 1   delete 1        never reached: the merge looked only at the earliest record
partition 2    row 2   create 5        waits for delete 1
```

The first transaction after a first snapshot sorts before it in the same way, if it began earlier. That also made the snapshot pass for a later one, so a change of key raised a false alarm. The random test met that after a restore.

**Wrong guesses.** One was that the snapshot's time is that of an older transaction of Debezium's; PostgreSQL's log showed a new one. And the one stall in 25 tries with a Connect that kept up was put down to the freezes, so its records were not kept.

**Fix.** While the earliest change is held up, a snapshot's rows that came before it are taken. A first snapshot stays a first one if every change so far was sent after it. The same load then held in 10 tries of 10.

**Cost.** None that is known.

**Tests.** The cases of Y-64 in `tests/bugs`.
