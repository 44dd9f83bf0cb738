# WR-7: A lone `UPDATE` that fits got `54000` because of another writer

**How it showed.** An independent test, by a model, updated half as much as a transaction may write, while another client changed most of those rows.

**Cause.** Each repair added two more copies of the conflicting rows to a buffer that only grows, and all counted against the limit.

**Fix.** The first copy has a buffer of its own, which is freed after the repair. The rows that the second replaces no longer count against `txn.max_transaction_bytes`.

**Cost.** A raced statement can hold more than that limit on disk. `txn.spill_bytes` still bounds the node.

**Test.** `a_raced_update_is_no_larger_than_it_was` in `tests/bugs/writes/raced_rows.py`.
