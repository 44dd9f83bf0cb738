# Ordering Kafka's records

[The first design](following-kafka.md) trusted the order in which records arrive. Y-1, Y-6, C-4, I-5 and I-8 all came from that: keys move between
partitions, and Connect sends changes again. Only the last option below was built.

| option | verdict |
|---|---|
| A stored version for every key, deleted ones too | Each blind write becomes a read, and deleted keys stay for ever. It cannot supply a large value from a partition that is behind, so it needs the merge as well. |
| One high-water mark for the topic | A crash loses another tail in each partition, and those changes would be dropped as repeats. |
| Working out a key's earlier partition from its hash | It needs the producer's partitioner, and the moment at which that saw the new partitions. |
| **A merge, a mark for each partition, and the versions of recent keys** | Marks are exact while keys stay put. Recent keys cover a move, and can be read back from the topic, so they need not be stored. Older ones are [looked up there](bugs/y-55-moved-key-goes-back.md). |

## What Debezium 3.8 really wrote

| record | `source.sequence` |
|---|---|
| A change | The end of the commit before, and its own LSN. It was the same after a restart and after a crash. |
| The first transaction, and the first snapshot | A null, and an LSN |
| The rows of a `COPY`, and both halves of a change of key | All the same |
| An incremental or a blocking snapshot | The stream's two positions. A blocking one has the time of its reading, by the database's clock. |

A snapshot's rows raise no mark and are never repeats: the changes that follow a blocking one may be from before it, and have its missing deletes.

**Repeats and restores.** Repeats used to be kept because a restored database, or a second connector, would lose rows if they were dropped. So marks are kept
for each connector's name, and a record is a repeat only if its commit time is old as well.

**Waiting for quiet partitions.** A record is taken once every other partition has a later one, or has been found empty by a fetch that began after it
arrived. A producer can still deliver an earlier change later than that. If its key has moved just then, the recent keys drop it, and a large value that only it had is missed.

## The random test

`tests/bugs/kafka/source_debezium_random.py` uses a real Debezium on PostgreSQL. On `1cfe6aed` it fails at its first step, a new partition. With the steps of both its cases, it held for the new seeds 7101 to 7104:
54 steps and about seven minutes each, before the fixes of A-600 to A-604. It has too few keys to need a look-up.

It has since got restores, renames, and incremental and blocking snapshots. Those found [Y-67](bugs/y-67-a-change-of-key-before-a-snapshot.md), with both of the seeds 8101 and 8102, and the false alarm of [Y-64](bugs/y-64-a-snapshot-amid-a-transaction.md).
After those fixes, and that of [Y-68](bugs/y-68-the-first-transaction-after-a-restore.md), it held for 8101 and for the new seed 8103: 56 steps and 16 minutes each, at a load of up to 500.
Together they wrote 62,000 versions of rows, through 8 restores, 16 renames, 8 incremental snapshots and 8 blocking ones. Ten of those steps left an `error`, which a snapshot ended.

During a blocking snapshot and a restore, it requires of reads only that each key and `n` have once been together. It makes no `TRUNCATE` during an incremental snapshot, and no fault during any of those steps.

## Leads

| lead | outcome |
|---|---|
| After lost records, the advised remedy reads old records and then the snapshot | True by reading: a snapshot has no deletes, and a filtered one looks like a whole one. Every error now says to delete the topic's records first. |
| `may_be_repeat`, at `follow.rs:376` of `1cfe6aed`, compares positions out of commit order | I-8. |
| Large values of rarer types | A-250. |
| A column that is dropped and added again keeps its old values | Y-52, if a record lies between the two. Otherwise nothing shows it, and the manual asks for a snapshot. |
| I-1 through the connector for MariaDB | True for a default that is changed before the next record. The first update of an older row now shows it. |
| `ts_us`, which is Connect's clock, orders a `TRUNCATE` | No longer for PostgreSQL and MySQL. `a_truncate_takes_effect_at_its_own_place_and_once` has no such time. |
| Real compaction, restarts of brokers, paused nodes and failovers | Cases have them: those of A-341 and A-342, `source_kafka.py` and the random test, which also cuts the broker off. |
| `before` is taken for a whole row | I-2 and A-426. |
| Connect's clock, at `envelope.rs:240`, decides which records are older than a column | Positions do now. The random test adds columns among crashes and copies. |
| Debezium's crash case stopped on a busy machine | Y-20. |
