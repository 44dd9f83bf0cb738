# CO-3: A partial update is priced by the row that it read, and not by the one that it merges onto

**It is not fixed yet.**

**Who found it.** An independent test of the core near its limits, by a model, at `89f9c351`.

**How it shows.** A transaction had 1,000 small partial upserts of 20 keys open while another made those rows 2.5 MB each. Its commit became 2.5 GB in a delta with a budget of 100 MiB, and no table could be read until both delta nodes were restarted. Open transactions that each fill another column also pass `txn.max_row_bytes`, which is what the case shows.

**Cause,** as read. The size comes from the row that the statement read. That read is compared only after a fold, or from 1,024 repeats of a key (`txn/src/commit/growth.rs`).

**Case.** `resident_memory.partial_updates_that_race_keep_to_the_size_of_a_row`, which is expected to fail.
