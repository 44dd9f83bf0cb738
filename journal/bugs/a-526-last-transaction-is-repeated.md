# A-526: A key's last transaction from MySQL is written again after a crash of Connect

**Found by** an independent test of connectors, by a model.

**How it showed.** A row that one transaction had changed twice went back for a while, and one that it had inserted and deleted returned.

**Cause.** Since A-342, an earlier position with the GTID of the key's last change is taken, because a replica may be sending the rest of that transaction.

**Fix.** Such a change is [looked up in the topic](y-55-moved-key-goes-back.md), and dropped if one with the same key, row and place has been taken. The file's number would not do, since two servers may have the same.

**Cost.** A hash of each row from MySQL, and the look-ups after a crash. Changes of a key at one position, as in a compressed transaction, are still written again, in their order.

**Test.** `a_transaction_of_mysql_that_is_sent_again_takes_effect_once`.
