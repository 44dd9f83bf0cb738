# G-17: A copy makes the server's writers fail with a deadlock

**Found by** an independent test of sources under faults, by a model.

**How it showed.** A writer of two tables got error 1213 as a copy of both began.

**Cause.** `LOCK TABLES` held one table while it waited for the next.

**Fix.** Tables are locked one at a time, and the rows that were written while the snapshots began are taken from the log. If that part of the log has DDL, statements or over 32 MiB for the tables, they are still locked together. [The design](../proving-a-mysql-mirror.md) has the options.

**Test.** `a_copy_only_holds_up_the_writers_of_mariadb`, `copies_among_busy_writers_are_exact_and_fail_none_of_them`.

**Cost.** One more reader of the log. In a table that was written in that moment, each copied row's key is parsed twice.
