# Y-2: A restored MySQL is followed as if nothing had happened

**Found by** an independent test of connectors, by a model.

**How it showed.** The server's folder was put back, and written past the source's position. The mirror kept 5 undone rows and lacked 5 new ones.

**Cause.** Only the numbers of GTIDs were compared, and the server had used them again.

**Fix.** Each position is committed with a witness, which the server must show at every connection. [The design](../proving-a-mysql-mirror.md) has the options.

**Test.** `a_server_that_went_back_and_was_written_again_is_copied_again`, and `tests/bugs/mysql/source_mysql_history.py`.

**Cost.** Fourteen numbers in each commit, and up to two short readers of the log at a connection. After a restart of the server, the backlog from before it is read twice.
