# W-49, K-32: A `WITH` query is shared by too many readers, or by too few

**How it showed.** Two readings of a view got the same random values, if the view read its own `WITH` query twice (W-49). `RETURNING`, `ON CONFLICT` and
the terms of a recursive query saw other rows of a `WITH` query than the rest of their statement, if it varied by a view's random values or by
`clock_timestamp()` (K-32), or broke a tie. An inner `WITH` could not reuse the name of an outer one.

**Cause.** A `WITH` query had no identity. Its copies were recognised in the plan by their name and their shape, and a view is planned once for all its
readings. The parts of a write are queries of their own, which shared nothing, and the refusals of [W-48](w-48-with-computed-again-in-a-write.md) and
[Q-37](q-37-inner-with-drawn-twice.md) looked only at the statement's text.

**Fix.** The first pass gives each `WITH` query a name that nothing else has (`dialect/with_names.rs`), so the guessing has gone. Each reading of a view that has
random values gets new marks. The queries of one write share a `StatementValues`: the time, and the rows of each query of its `WITH` that is not repeatable. That
includes the query that an `UPDATE` or a `DELETE` runs again after a conflict. Both refusals have gone.

**Test.** `with_scopes.slt`, `write_meanings.slt`, and the cases of both ids.

**Cost.** A `WITH` query that has a limit, a window or a sum of floats is now kept whole on the statement's node, and spilled beyond 16 MiB, if it stands before an `UPDATE`, a `DELETE`, an
`INSERT … VALUES`, or an `INSERT` whose clauses read a relation. No filter reaches its scans. `EXPLAIN` shows a number after the name of a recursive query.
