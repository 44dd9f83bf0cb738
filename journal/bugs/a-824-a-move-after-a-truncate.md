# A-824: The first transaction after a move loses changes if the table was once truncated

**Found by** an independent test of the fixes of Kafka sources, by a model.

**How it showed.** On a server with lower positions, the first transaction updated 20 rows twice. 18 kept the first value, with no `error`.

**Cause.** [Y-68](y-68-the-first-transaction-after-a-restore.md) leaves a key's second change to be judged by its order. But before that, its position made it seem undone by the old `TRUNCATE`.

**Fix.** A change of Debezium's first transaction is not undone by a `TRUNCATE` with an earlier time.

**Tests.** The cases of A-824 in `tests/bugs`.
