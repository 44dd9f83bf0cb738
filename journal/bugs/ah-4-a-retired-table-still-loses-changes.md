# AH-4: A renamed or dropped table still loses its last changes

**Who found it.** An independent test of the fix of [KN-4](kn-4-a-dropped-table-loses-its-last-changes.md), by a model.

**How it showed.** Half of a transaction stayed in the mirror if a view took the table's name, if the renamed table lost its key, or if it had a new partition or column just before its drop.

**Cause.** That fix took a table for gone only if nothing had its name. And it still asked for a copy wherever the catalog left a doubt, though no copy could come.

**Fix.** A table is gone if it has lost its name to nothing that could be copied. If the catalog cannot describe it, its rows are taken as the stream has them, without any new columns.
Such a table is marked stale as the source fails, so that it is copied if it ever comes back.

**Cost.** None. Rows that follow a drop, a rename or a change of type of a column, which no look saw before the table was dropped, still cannot be taken. That is a stated limit.

**Test.** The four cases of AH-4 in `retired_tables`.
