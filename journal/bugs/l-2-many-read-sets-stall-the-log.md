# L-2: One commit of many upserts stops the log for a minute

**Who found it.** The directed review of `d69194e`.

**How it showed.** A transaction of 10,000 one-row upserts committed beside a feed. All three log nodes stopped answering for
61 s, and with more keys they ran out of memory.

**Cause.** Each statement had a read set, and the state machine searched all its recent writes for each. A read set of a whole
table was answered with every written key.

**Fix.** One search serves all the read sets of an entry, and one entry's conflicts list no more than the ring holds. The
decisions are the same, so old entries replay quickly too. A transaction has one read set of hints for each table.

**Tests.** `many_read_sets_share_one_search_and_a_bounded_reply`. `entry_cost::a_transaction_of_many_upserts_keeps_what_others_wrote_meanwhile`
checks that a shared read set is repaired.

**Cost.** A shared read set is as old as its earliest statement, so a few more hints are fetched again.
