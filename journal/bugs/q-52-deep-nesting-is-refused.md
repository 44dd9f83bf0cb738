# Q-52: Fifteen nested `coalesce`, `BETWEEN` or `CASE` are refused

**How it showed.** It was the cost of [X-7](x-7-planning-without-bound.md): such a query got `54001`, and generated SQL can nest that deeply.

**Cause.** The simplifier copies the tested operand, so the size doubles at each level.

**Fix.** Once copies have added 50 nodes to an operand, the next level gets a form that the simplifier leaves alone (`workarounds/copies.rs`): a lazy `coalesce`, a
function for `BETWEEN`, or `CASE true WHEN …`. The check of X-7 runs after that, and still refuses the other kinds. Forty levels of each now take under a second.

**Test.** `fatal_statements::an_expression_that_would_double_at_each_level_is_answered_or_refused`.

**Not mended.** [Q-75](q-75-calls-and-cases-by-turns.md): DataFusion takes exponential time to find the type of calls and the results of `CASE`s that are nested in each other by turns, as in
`coalesce(CASE WHEN … THEN coalesce(CASE …`: four seconds for fourteen pairs.

**Cost.** A scan cannot prune by those forms.
