# A-725: A snapshot's rows before a crash of Connect hang a table, or let rows go back

**Found by** an independent test of the fixes of Kafka sources, by a model. `1cfe6aed` does not have the hang.

**How it showed.** Keys changed and an incremental snapshot was made while a broker was down. Connect crashed, and the topic got a partition. The table then took 400 of 1,028 records, with no `error`. In other runs, rows went back.

**Cause.** Changes before a [rewind](y-41-recopy-stops-at-a-missing-row.md) are put off, but a snapshot's rows are not. Such a row hid the awaited half, and was never the earliest, as in [Y-64](y-64-a-snapshot-amid-a-transaction.md). Once taken, it was written over by the changes that had been put off.

| option | verdict |
|---|---|
| Put off the rows too | Debezium does not repeat a snapshot whose signal came from a topic or a file, so a mend could be lost. |
| Let any snapshot pass a change that is held up | A far later one in a new partition would pass the changes of its own keys. |
| **Take the rows that stand before a rewind** | They must be taken before anything behind them. |

**Fix.** That, and the changes that return are a replay, as [after a blocking snapshot](a-522-changes-from-before-a-snapshot.md): they go into one commit, and a change of key that lacks a large value sets `error`.

**Cost.** The limits of A-522 hold for that replay too.

**Tests.** The cases of A-725 in `tests/bugs`.
