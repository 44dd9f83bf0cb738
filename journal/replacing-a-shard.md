# Replacing a shard

A whole table's new copy goes to a hidden table, which takes its name. A shard cannot do that, since others feed its table. So its later copy had to fit in one commit (C-7), or from Kafka was made
in view of queries (C-6). Hiding a first copy by the shard's name hid an earlier source's rows too (G-11), and nobody removed a part that was left (C-5).

## The options

Only the last was built, so the others have no numbers.

| option | against it |
|---|---|
| Copy the whole table, with one shard replaced | Each shard's copy costs the whole table, and all the others must wait. |
| Copy to a hidden table, and plan a `UNION` until its rows have been moved | Privileges, cached plans, rollups and the past would each have to know the second table, whose columns drift from the first's. |
| Move the old rows to an alias, and copy under the shard's name | Queries are slower for the whole copy, and for as long as a source that fails in it stays stopped. |
| **Copy under an alias, show that, and then move it to the shard's name** | The rows are written twice. |

With the last, the stage that needs the server changes nothing that is shown, and the stages after it need only Silt. Each piece of the move deletes and inserts in one commit, while both names are shown. So
a scan that loses its snapshot, or a run that is killed, needs no record of how far it came. [`shard.rs`](../crates/core/src/catalog/shard.rs) has the stages.

## What went wrong

- The alias first began with a zero byte, which no client can send. Silt's own writer refuses that in a text too. It now has a prefix that `CREATE SOURCE` refuses.
- A reader took up the table's latest schema between two batches, but committed its rows under the first. That corrupted them once another shard had added a column. `large_shards_migrate_together` found it before it was merged.
- Widening a column stalled the other shards, which is [G-40](bugs/g-40-widening-stalls-other-shards.md).

## What it costs

In one run of a debug build on a busy machine, four shards of 300,000 rows of 150 bytes shared a delta of 48 MB. Their first copies together took 11 s, their later copies 39 s, and their `TRUNCATE`s 1.5 s.

Each stage raises the version of the table's schema. That costs the table its rollups, and makes another shard start its run again if it has DDL in an open transaction.
While an alias is shown, the shard column is a `CASE`, so a condition on it prunes nothing.

## What held

Five shards took writes through 45 random steps: changes of scale, added and dropped columns, `TRUNCATE`s, `RECOPY`s, pauses, sources that were dropped and made again, and killed nodes. In two runs, 2,927 reads compared each shard's
sum with a second table and a materialized view, and none was wrong. The first run ended in G-40. The second had its fix, and ended equal, with no hidden row left.
