# D-104: An `inet` parameter was still compared as a text after a subquery

**How it showed.** In an independent review of D-74, `SELECT a < b FROM (SELECT $1 AS a, $2 AS b) s` was false for the addresses `9.0.0.1` and `10.0.0.1`. So was `coalesce($1, $2) < $2`, and `VALUES` of them were sorted as texts.

**Cause.** The fix of D-74 looks only at the direct operands of a comparison. Anywhere else the parameter becomes a text.

**Fix.** [`foreign.rs`](../../crates/syntax/src/checks/foreign.rs) follows such values through the plan, and refuses to sort them, or to compare them only with each other and with literals.
They can still be stored, or compared with a table's column, as in `MERGE … USING (VALUES ($1))`.

**Test.** The case of D-104.

**Cost.** Those queries get `0A000`. Such a value is never parsed, so it is shown and grouped as it was spelled.
