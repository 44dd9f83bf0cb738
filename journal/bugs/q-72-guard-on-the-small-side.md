# Q-72: A condition did not guard the next on the small side of a join

**How it showed.** An independent review of [K-46](k-46-operands-guard-nothing.md) found that `… JOIN r ON … WHERE r.s ~ '^[0-9]+$' AND r.s::int > 7` gave `22P02` if `r` was broadcast, or if `silt.fuse` was off.

**Cause.** A filter just above a scan was not divided, because a fused scan tests its conditions in turn. But a join is fused before the plan is cut into stages, and its small side then runs unfused.

**Fix.** Every filter is divided. A fused scan reads several as it read one.

**Test.** `guards.slt`, when shuffled.

**Cost.** `EXPLAIN` shows more filters.
