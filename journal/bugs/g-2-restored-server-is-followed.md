# G-2: A restored server is followed as if nothing had happened

**Found by** an independent test of sources from PostgreSQL, by a model.

**How it showed.** PostgreSQL's folder was put back from a copy, and written past Silt's position. The mirror kept 100 undone rows and lacked 106 new ones.

**Cause.** A position was taken for a history. The system id, the timeline and the slot all come back with the disk.

**Fix.** Each position is committed with a witness, which the server must show at every connection: the last transaction, or a stamp in the publication's comment. Otherwise every table is copied. [The design](../proving-a-mirror.md) has the options.

**Test.** `a_server_that_is_restored_from_a_copy_of_its_disk_is_copied_again`, and `tests/bugs/postgres_sources/source_history.py`.

**Cost.** Three more numbers in each commit, the last transaction sent again at a connection, and a `COMMENT` in PostgreSQL after a copy, after some DDL, and when the tables fall idle.
