# A-680: Two splits of every tablet fail an open transaction (open)

**How it showed.** An independent test of the later fixes of transactions, by a model, got `40001` with `fold.split_rows=100`. No release had it.

**Cause.** The premise of [A-503](a-503-truncated-rows-return.md) follows a tablet only to its parent, so it cannot tell that from a truncation.

**Fix.** None was built. The catalog needs to record a table's last truncation, in a way on which log nodes that were upgraded from different snapshots agree. A-503 was a wrong answer, so its fix stays.

**Test.** Its cases in `tests/bugs/beside_ddl.py`.

**Cost.** None yet.
