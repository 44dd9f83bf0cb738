# A-75: A lone `UPDATE` or `DELETE` missed the rows of a table that was truncated and filled again

**How it showed.** One client refreshed a table with `TRUNCATE` and `INSERT`, in one transaction. Another's `UPDATE` answered `UPDATE 0` and changed
nothing, although the table had a matching row both before and after. In PostgreSQL, one of the two waits for the other.

**Cause.** After a conflict, a lone statement read again only the keys that it had first chosen. The new rows had other keys, as they always do in a table with
no primary key. Likewise, `ON CONFLICT DO NOTHING` went on skipping rows for keys that were gone.

**Fix.** The statement starts over if none of its table's tablets comes from those that it read. [O-120](o-120-a-block-across-a-truncate.md) is the same in a block.

**Test.** The case of A-75. An independent review found it by racing writes against ten kinds of migration.

**Cost.** Such a statement does its work twice. So does one that meets a conflict after a bulk load, or after every tablet has been split twice.
