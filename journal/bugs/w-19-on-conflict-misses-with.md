# W-19: ON CONFLICT DO UPDATE does not see its statement's WITH

**Who found it.** The directed review of `d69194e`.

**How it showed.** `WITH x AS (…) INSERT … DO UPDATE SET v = (SELECT v FROM x)` stored a value from the table `x`.

**Cause.** The query that computes the update was built without the `WITH`.

**Fix.** It gets the `WITH` that stands before the `INSERT`. One inside the `INSERT` belongs to its source alone, as in PostgreSQL.

**Test.** `write_meanings.slt`, and the case of W-19.

**Cost.** A `WITH` query that both the source and the update read is computed for each.
