# LM-6: An open write across `ADD COLUMN … DEFAULT` exhausts its query node

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** 20,000 small rows were open while another session added a column with a default of 500 kB. At `COMMIT` a node of 1 GiB reached 2.6 GiB.

**Cause,** as read. `txn/src/write_set.rs` converts each batch into one, however much it grows, with no reservation.

**Case.** `resident_memory.a_write_across_a_new_column_with_a_long_default_stays_within_memory`, which is expected to fail.
