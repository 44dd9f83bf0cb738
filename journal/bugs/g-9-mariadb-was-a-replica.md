# G-9: What a MariaDB takes in as a replica is skipped

**Found by** an independent test of sources under faults, by a model.

**How it showed.** After a switchover and back with no `log_slave_updates`, the mirror lacked the writes in between.

**Cause.** The setting was checked only on connecting, and MariaDB may skip numbers.

**Fix.** The server's state is read twice a second, and is part of the witness. Without that setting, a gap in the GTIDs or a first replicated transaction makes every table stale.

**Test.** `a_mariadb_that_was_a_replica_for_a_while_loses_nothing`.

**Cost.** A second connection. A jump of `gtid_seq_no` on such a server costs a copy.
