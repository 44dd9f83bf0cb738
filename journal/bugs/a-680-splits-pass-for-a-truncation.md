# A-680: Two splits of every tablet fail an open transaction

**How it showed.** An independent test of the later fixes of transactions, by a model, got `40001` with `fold.split_rows=100`. No release had it.

**Cause.** The premise of [A-503](a-503-truncated-rows-return.md) follows a tablet only to its parent, so it cannot tell that from a truncation.

**Fix.** A table records the LSN of its last truncation, restore or bulk load, and the premise compares that. A separate edit sets it, which only commits of data version 17 make. Had the truncation's own edit set it, a node that replays an old entry would differ from one whose snapshot covers it.

**Test.** Its cases in `tests/bugs/writes/beside_ddl.py`, which wait until every tablet has been replaced twice.

**Cost.** One small edit for each truncation.
