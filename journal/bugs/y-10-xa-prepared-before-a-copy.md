# Y-10: An XA transaction that was prepared before a copy is lost

**Found by** an independent test of connectors, by a model.

**How it showed.** Its session had gone, and it was committed after the copy. Its rows never arrived.

**Cause.** The copy's GTIDs covered rows that its snapshot lacked. MariaDB keeps only InnoDB's locks for such a transaction, and `LOCK TABLES` skips those under `autocommit`.

**Fix.** The copy takes InnoDB's table locks too, and so waits. A copy at each `XA COMMIT` with an unseen prepare might never end where other databases use XA.

**Test.** `an_xa_transaction_that_was_prepared_before_the_copy_is_not_lost`.

**Cost.** No copy begins until such a transaction ends, and `error` says so.
