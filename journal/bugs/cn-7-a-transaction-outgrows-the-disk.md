# CN-7: A source's transaction that outgrows the node's disk is tried for ever

**It is not fixed yet.**

**Who found it.** An independent test of clients and connectors, by a model, at `89f9c351`.

**How it shows.** With 250 MB of disk, a transaction of 320 MB found no space again and again, and no new copy was made. The slot stayed.

**Cause,** as read. Only `54000` leads to a copy, and `53100` is taken to be passing.

**Case.** `source_limits.a_transaction_that_outgrows_the_disk_leads_to_a_copy`, which is expected to fail.
