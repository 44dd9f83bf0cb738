# A-620: A server that ends idle transactions is never followed again

**Found by** an independent test of the fix of G-51, by a model.

**How it showed.** After a restart of a MariaDB with `idle_transaction_timeout`, every comparison of a large table failed, and since G-51 nothing is followed until one ends.

**Cause.** The server's snapshot stood idle while the backlog and the mirror were read.

**Fix.** The backlog is read before it, and the mirror after it, which serves behind a proxy too. The source's sessions also lift those timeouts, and the case shows only that.

**Test.** `a_server_that_ends_idle_transactions_is_followed_after_a_restart`.

**Cost.** One more reader of the log for each table.
