# A-804: A partitioned table of MySQL with a prefix in its key is never copied

**How it showed.** An independent test of the fix of G-61, by a model, mirrored a partitioned table with the key `(site, day, url(191))` and a JSON value of 400 kB. With no fault, the source stayed `copying`, with MySQL's `Out of sort memory`.

**Cause.** MySQL sorts such a table for an `ORDER BY` of its key's first columns, although the index has that order.

**Fix.** That of [A-800](a-800-the-order-of-partitions.md): a partitioned table is read in no order.

**Test.** Its cases in `tests/bugs/mysql/last_keys.py`.

**Cost.** [A-905](a-905-partitions-with-few-first-values.md).
