# US-4: `IN`, `EXISTS` and `NOT EXISTS` take quadratic time if a key repeats on both sides

**Who found it.** An independent test of a billing business's reports, by a model, at `89f9c351`.

**How it showed.** A quarter of a million events were one account's. `account IN (SELECT account FROM events WHERE …)` had not ended after 15 s, where PostgreSQL takes 0.2 s.

**Cause.** A semi, anti or mark join visited every pair of equal keys.

**Fix.** It came with [joins that spill](../joins-that-spill.md), which drop the repeats of common keys. That page has the cost.

**Test.** `ordinary_reports.in_a_subquery_with_repeated_keys_ends`.
