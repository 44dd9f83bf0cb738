# J-7: Two clones under `REPEATABLE READ` show half of a transaction

**How it showed.** It was a lead of an independent test of transactions and DDL, by a model.

**Cause.** Each clone reads a checkpoint of its own, which is later than the transaction's snapshot.

**Fix.** Such a clone gets `40001` if its table has been written since that snapshot.

**Test.** Its cases in `tests/bugs/history/swapped_clones.py`.

**Cost.** Inside such a transaction, a busy table can be cloned only `AS OF` a snapshot.
