# Y-41: A new copy of a topic stops at a row that it lacks

**Found by** the random test of Debezium, `tests/bugs/source_debezium_random.py`.

**How it showed.** In 2 runs of 4 with seed 1, `RECOPY TABLE` stopped the source: the table lacked a row that PostgreSQL had updated, and the update lacked its large values.
The topic had been through added partitions, crashes of Connect and of the broker, and a wider key.

**Cause.** Not known. The copy misses a row, or takes its records out of order. A table with no large values would not stop there, so a wrong row is not ruled out.
A fault of the test had hidden it: its trigger failed once the key was wider, so that only deletes went on.

**Still open.** The case is marked `race`, so nothing that it finds fails a run until this is fixed.
