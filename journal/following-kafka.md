# Following Kafka

[A source from Kafka](../docs/kafka.md) shares its transactions, its look-ups of large values, its hidden copies and its fencing with [PostgreSQL's](copies-that-mend.md).
What is new is that a topic is many streams that are not in step, and that its writer may repeat itself.
Its choices on repeats and on `TRUNCATE` were [later replaced](ordering-kafka.md).

## What Debezium really wrote

Debezium 3.8 was run on some 40 of PostgreSQL's types before any code was written. These were the surprises.

| in PostgreSQL | in the record | so Silt |
|---|---|---|
| An unchanged large `INT[]` or `UUID[]` | The letters of `__debezium_unavailable_value` as numbers, or one fixed UUID | knows each form |
| An unchanged large `FLOAT8[]`, `NUMERIC[]` or `SMALLINT[]` | **null** | looks at the stored value, and stops if that is large |
| The date `infinity` | 2146033979 days | knows that number |
| A null where the default is 7 | **7** | cannot tell, so the manual asks for a setting |
| `1.500` and `NaN` in a plain `NUMERIC` | 1.5, and null | cannot tell |

## Choices

**The library.** `kafka-protocol` gives the messages, in whichever version a broker has. `rdkafka` needs a C build and OpenSSL, and `rskafka` had failed on a transactional topic.
Batches are read here, one record at a time, so that what they unpack to is bounded.

**Where the offsets are.** Only the last was built.

| option | verdict |
|---|---|
| In the catalog | Every commit would be DDL. |
| One number, as for MySQL's GTIDs | A sum does not tell its parts. |
| In a hidden table | 800 sources would add 800 tables to every fold. |
| **Among the log's sequences** | One new operation. Checkpoints, restores and backups had them with no more code. |

Each offset has its leader's epoch beside it. Without that, a broker that lost its last records and took new ones would have had those skipped.

**A change of key is two records, often in two partitions,** and the second lacks the large values. Taking them from the old key when the create arrives is wrong
if that partition is behind or ahead. Moving the row when the delete arrives is wrong if the new key's earlier life has yet to be read. So each half waits for the other.

**Repeats are not dropped.** After a crash, Connect sends old changes again. Dropping them by `source.sequence` would keep rows from going back in time, but two connectors that
share a topic, or a restored database, would then lose rows in silence. So the position is used only where the source would otherwise stop: an update whose row is
missing is passed over if a later delete has been seen in its partition.

**A `TRUNCATE` goes to one partition,** and the others may be past it already. So it causes a new copy that leaves out whatever Debezium made before it.

**Finding a bad record.** Rows are looked up and checked in bulk, so an error has no offset. Carrying one with each row would have touched all the shared code. Instead the same
records are read again in commits of 512, 16 and 1, which costs nothing until there is an error.

**`SKIP` is a list in the catalog, and not a move of the offset.** A move would be forgotten by the next copy, which would stop at the same record for ever.

**A mistake.** A half's patience first ran from its record's own time. One that came late, as after a long transaction, was then written alone at once. It now runs from its arrival, except in a backlog.

## Measured

`tests/bugs/kafka/source_timing.py` had Debezium write 500,000 orders of eight columns to three partitions. Silt's time runs from `CREATE SOURCE` until `following`, and its sums were right each time.
librdkafka, called from Python, only fetched the records. The two ran in turn, on nine cores, with all data in memory. The write path was optimised, with assertions on.
**The machine's load average was about 75.**

| records | bytes each | Debezium wrote them in | librdkafka | Silt | query nodes' CPU |
|---|---|---|---|---|---|
| with schemas | 4,018 | 32 s | 2.95, 2.39, 1.90 s | 5.09, 4.76, 4.90 s | 6.1, 5.8, 6.0 s |
| with schemas, in LZ4 | 218 | 13 s | 1.74, 1.44, 1.41 s | 2.89, 3.01, 2.83 s | 3.6, 3.8, 3.6 s |
| without schemas | 812 | 11 s | 0.83, 0.82, 0.90 s | 2.68, 2.74, 2.24 s | 3.7, 3.7, 3.0 s |

That is 100,000 to 220,000 records a second. A topic of 1,000 took 0.10 to 0.42 s. From Kafka's acknowledgment until a query saw the row, p50 was 12 and 15 ms in two idle runs, and p99 22 and 24 ms.

One source decodes on one core, at about 5 µs a record. Its profile is flat, with JSON the largest part, at about a fifth. Decoding partitions in parallel could gain two or three times
before fetching is the limit. It was not built, since a source already reads four times as fast as one connector writes.

Debezium's JDBC sink, with 15,000 such orders and a load average of 50, upserted 2,367, 2,437 and 2,316 rows a second into Silt as of `490e2067`. In turn with those runs, it upserted
8,174, 10,359 and 11,312 into PostgreSQL 15 with `fsync` off.
