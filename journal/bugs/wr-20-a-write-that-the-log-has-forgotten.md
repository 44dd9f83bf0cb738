# WR-20: A block misses a write of the same values once the log has forgotten it (open)

**How it showed.** The model that fixed [WR-5](wr-5-two-updates-of-one-row-both-commit.md) saw that this was left, and wrote a case. Two blocks run `UPDATE t SET n = n`, and both commit.

**Cause.** Only [the log](../real-writes.md) shows a write that leaves a row as it was. The block must outlast all that the log remembers. That is the hashes of the last four million keys and of the last 30 seconds,
which one commit of over a million rows to the table also ends, and the entries back to 128 MiB before the last checkpoint. A write that leaves other values is always noticed.

**What was weighed.** To fail every such block would be safe, but a long block on a busy table could then never commit. A row that is still in the same place was not written, but folds move rows too, and most of all those of busy tables.
The delta's list of dead rows has gaps after just such a large commit. A fix must follow each row's tombstones through the swaps, or keep the log for open blocks. Neither was built.

**Test.** `a_write_of_the_same_bytes_is_a_conflict_after_its_entry_is_gone` in `tests/bugs/writes/raced_rows.py`, which is expected to fail.
