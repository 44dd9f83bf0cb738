# Q-74: A join tried every pair of rows if its key was on both sides of an `OR`

**How it showed.** An independent review of [K-46](k-46-operands-guard-nothing.md) found that `(x AND a.n + 1 = b.n) OR (y AND a.n + 1 = b.n)` ran into a timeout on two tables of 24,000 rows.

**Cause.** A shared condition that may fail was no longer taken out of an `OR`, so the join had no key.

**Fix.** An equality of two tables is taken out, as PostgreSQL does.

**Test.** `guards.slt`.

**Cost.** `x` and `y` do not guard that equality.
