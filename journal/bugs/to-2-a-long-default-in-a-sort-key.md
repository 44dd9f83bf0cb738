# TO-2: Sorting by a column that was added with a long default takes delta nodes past their memory

**How it showed.** An independent test, by a model, added a column with a default of 8,000 bytes, and made it the sort key. Delta nodes of 1 GiB reached 1,370 to 2,400 MiB.

**Cause.** A job copies the sort key for each of a block's 65,536 rows, and reserves memory by the file's own size, which lacks that column.

**Fix.** `SET (order_by = …)` gives `54000` if its columns were added with defaults of over 256 bytes in all. Sorting by one long constant is of no use, and to allow it would take a merge that shares a key between rows.

**Cost.** That refusal.

**Test.** `added_sort_keys.a_long_default_of_an_added_column_cannot_be_sorted_by`.
