# A-623: A resumed copy never ends if the log cannot be read

**Found by** an independent test of the fix of [C-26](c-26-a-copy-starts-over.md), by a model.

**How it showed.** While a copy was interrupted, a row that is not UTF-8 was put in a `SQL_ASCII` database, and deleted. The copy never ended, and `error` spoke of bytes that no table had.

**Cause.** Every error that the server sent counted as passing. So each try read the log from the same position, and met it again.

**Fix.** If PostgreSQL sends an error while a copy is mended, on the stream or where rows are read again, the copy starts over. Only a lost connection, a conflict, a shutdown, a cancel, a busy slot or a lock leads to another try.
A copy from MySQL starts over at error 1236, by which the server says that it cannot read its log.

**Test.** `unmendable_copies.a_deleted_row_that_postgres_cannot_send_stalls_no_copy`. No case covers an error in reading rows again, or MySQL's.

**Cost.** An error that might have passed, such as the server's lack of memory or disk, loses what the copy had read.
