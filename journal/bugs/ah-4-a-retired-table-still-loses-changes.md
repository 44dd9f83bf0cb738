# AH-4: A renamed or dropped table still loses its last changes

**Who found it.** An independent test of the first fix of [KN-4](kn-4-a-dropped-table-loses-its-last-changes.md), by a model.

**How it showed.** Half of a transaction stayed in the mirror if a view took the table's name, if the renamed table lost its key, or if it had a new partition or column just before its drop.

**Cause.** That fix took a table for gone only if nothing had its name. And it stopped at once wherever the catalog left a doubt.

**Fix.** A table is gone if it has lost its name to nothing that could be copied, such as a view. The other forms were closed by taking the rows unchecked, which was undone with [AH-6](ah-6-a-rewritten-and-dropped-table.md). They are now part of KN-4.

**Cost.** None.

**Test.** `retired_tables.a_table_whose_name_goes_to_a_view_keeps_its_last_changes`.
