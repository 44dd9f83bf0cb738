# A-429: A column that returns in a shared topic is wrong in silence

**Found by** an independent test of the fix of [Y-52](y-52-columns-that-return.md), by a model.

**How it showed.** A partitioned table was routed to one topic. A column was dropped and added again, and older rows kept their values, with no `error`.

**Cause.** Columns were not followed in a shared topic, since shards that are altered one by one would seem to lose and regain them at every record.

**Fix.** They are followed for each of the database's tables. One partition may show the drop and another the return, so the tables of one schema of PostgreSQL are also compared.

**Cost.** Shards in one such schema look like partitions. If they drop their last column one by one, `error` is set until those that were written meanwhile have dropped it too.
The log keeps five numbers for each table, and one for every three of its columns.

**Tests.** The cases of A-429 in `tests/bugs`.
