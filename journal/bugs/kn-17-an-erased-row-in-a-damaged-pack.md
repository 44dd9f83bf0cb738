# KN-17: An erased row stays in a pack in which another table is damaged

**It is not fixed yet.**

**Who found it.** An independent test of the operator's tools, by a model, at `89f9c351`.

**How it shows.** After `DELETE` and `VACUUM FULL`, with no history and a hurried collector, the row was still in the pack 40 s later.

**Cause,** as read. A pack that has a damaged table's rows is kept whole, so that they can be put back.

**Case.** `left_secrets.an_erased_row_leaves_a_pack_in_which_another_table_is_damaged`, which is expected to fail.
