# S-23: Two `WITH` queries that are written alike share their random values

**How it showed.** In `(WITH t AS (SELECT gen_random_uuid()) SELECT * FROM t) UNION ALL (WITH t AS (SELECT gen_random_uuid()) SELECT * FROM t)` both sides had one UUID.

**The cause.** The fix of [S-6](s-6-with-query-run-twice.md) took any two equal plans of one name for copies of one query.

**The fix.** If two queries have the same name and text, their plans are copies only if they share their input in memory. Going by that alone would
bring S-6 back as soon as some pass rebuilt one copy while the query was being planned.

**The test.** `computed_once.slt`.

**The cost.** None.
