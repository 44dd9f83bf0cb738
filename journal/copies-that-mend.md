# Copies that mend

[The first slice of sources](following-postgresql.md) copied all its tables in one transaction, and stopped for good at any DDL, lost slot or
large transaction. So it could not take a table of real size, nor outlive a week of an application's migrations. One mechanism
answers both: a copy of any size that can be made again at any time, while the old rows are served.

## Where a copy goes

| option | verdict |
|---|---|
| One transaction | It was the first slice. It is bounded by the budgets of the log and the delta. |
| Many commits to the table itself, which is unreadable meanwhile | It serves only a first copy, and `DROP SOURCE` would leave half a table. Not built. |
| A bulk load | It skips the log, but needs an empty table, and ten or more requests to the store for each small one. Not built. |
| A hidden table, whose files the mirror adopts | All its rows would have to be folded first, and the two would need the same schema. Not built. |
| **A hidden table that takes the mirror's name** | Chosen. Views, grants and comments go by name, so the swap is one small edit and a plain drop. The delta and the fold know nothing of it. |

The price is that the table gets a new id, so its rollups are built again, and that a shard cannot use it.

A piece whose commit was in doubt is sent again, and the first may still arrive after the swap, over a newer row. The swap raises the schema's version, which refuses it.

## Shards

A shard's rows share their files with others', so no swap can replace them. Its copy began as one transaction, and a small one still is.

| for a large first copy | verdict |
|---|---|
| Pieces, with the table unreadable meanwhile | Adding the 801st database would take down the dashboards of 800. Not built. |
| Files that live tablets adopt | The delta, splits and rollups would each have to learn of rows that come from no write. Not built. |
| **Pieces, which queries leave out** | Chosen. The planner reads the table as a view, `WHERE db NOT IN (…)`, so scans, look-ups and rollups need to know nothing. |

It cannot serve a later copy, whose old rows must stay visible under the same keys. That must still fit in one commit.

## Bringing the other tables along

A later copy has a snapshot ahead of the source's position. The other tables are followed up to exactly there, in the transaction that has the swap. They wait while the
rows are read. Letting them go on would have meant keeping the copied table's changes somewhere, or a second slot that decodes the whole log again.

A transaction that no commit can hold is treated as one more reason for a copy, of the tables that it changed most. So there is one path for large things, and not two.

## Telling what DDL did

The stream says only that a table's columns now have these names and types, and the catalog says only how things are now. Any number of statements may lie between two looks.
So a mirror is altered in place only where no sequence of them could mean something else. These histories decided the rules:

| history | what a simple comparison would do | the rule |
|---|---|---|
| `ADD x DEFAULT 1`, an update, `DROP x`, `ADD x DEFAULT 2` | Keep the update, in the second `x`. | No column number may be missing among the new ones. |
| `DROP n, ADD n`, an update, `RENAME n TO m` | Write the update to the old `n`, and drop it. | No new column may have the type of one that has just gone. |
| `ADD x DEFAULT 1`, `VACUUM FULL` | Fill `x` with nulls, since the rewrite clears `attmissingval`. | The file and the columns may not both change. |
| A partition is made, filled and dropped | Keep its rows. | Each partition that the stream names must still exist. |
| A table is made, filled and attached in one transaction | Take it for a new, empty partition. | Its columns' rows in the catalog must be as old as that of `ctid`. |

A look also waits until the streamed transaction is visible. PostgreSQL sends a commit before other sessions see it, so the look could have missed the very DDL that prompted it.

**A wrong guess.** A column's version was the `xmin` of its row in `pg_attribute`. But `VACUUM FULL` updates that row for a column that was added with a default,
so a test saw a needless copy. A column with a default is now known by the oid of that default, which `ALTER … TYPE` replaces and a vacuum does not.

Dropping an old partition copies the whole table again. Deleting by the partition's bounds would be cheaper, but the stream does not say where in it the drop belongs.

## Passwords

| option | verdict |
|---|---|
| A key in the log's state, left out of checkpoints | It needs no setting, but the log's disks would have both the key and the password, and every restore would need 800 passwords again. |
| A key that nodes make and pass to each other | A fleet that is replaced node by node could lose it. |
| **A file that is given to the query nodes** | Chosen. `silt up` and `silt certs` make it, so neither usual way of starting a cluster needs a new flag. |

Nodes that have neither fall back on the store's secret key, which they share and the bucket lacks. The URL is authenticated with the password, so whoever can edit the bucket cannot have it sent to another host.

## Restores

The slot used to advance to any finished checkpoint. A restore goes only as far as one that a mark in the bucket names, so the slot could have been ahead of it.
It now follows `checkpointed_sequence`, and a restore in place simply goes on.

## Left open

A run that is paused just before it makes its slot, and wakes after `DROP SOURCE`, can leave that slot behind.
