# C-10: The history of queries loses DDL, and doubles statements

**How it showed.** A model's review of the documents suspected both. A `DROP TABLE` whose node was then killed never appeared, and 200 transactions that each arrived whole left 212 inserts.

**Cause.** Records waited in memory for 15 seconds. A transaction that is tried without a snapshot took back its replies, but not its records.

**Fix.** The reply to a commit of DDL waits until its record is committed. The records of a try are held until it is known to count.

The wait ends after two seconds, and nobody waits again until a write has succeeded. So a cluster that takes no rows can still be mended by DDL. For that reason too, the record is no part of the DDL's own transaction.
A node that dies between the two commits loses the record, but has then acknowledged nothing, unless the wait had ended.

**Test.** Its cases, in `tests/bugs/sources/suspected_cases.py`.

**Cost.** One more commit for each transaction with DDL.
