# O-8: A query that others have crowded out is told not to retry

**Who found it.** The directed review of `d69194e`.

**How it showed.** Beside two idle cursors, a join that succeeds by itself got `53200`.

**Cause.** The pool gave one error for the query's limit and for the node's.

**Fix.** If the reservation would have been allowed with no other query on the node, the error is `53000`.

**Tests.** `a_query_may_be_retried_only_if_others_took_its_memory`, and the case. Two tests that run greedy queries at once demanded
`53200` of them all, and now allow `53000`. Those that run them one after another ask again while the last one's memory is in the way.

**Cost.** A query that can never fit may get `53000` first, if others fill the node before it reaches its own limit.
