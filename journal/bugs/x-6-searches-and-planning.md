# X-6, O-46: Searches, frames and physical planning that cannot be cancelled

**Who found it.** The directed review of `d69194e` found X-6.

**How it showed.** One `LIKE` or regular expression of a long pattern over megabytes kept its thread long after its timeout. So did the physical planning of thirty
subqueries that each cast a condition on the last. An attack on [the earlier fix](long-calls-go-on-after-cancel.md), with about 80 statements, found two more (O-46):
`jsonb - text[]` of 300,000 keys, and a `stddev` or a sum of floats over a long moving frame.

**Cause.** Each is one call that is quadratic or worse. The casts nested only once their projections had been merged, which is after the check of their depth.

**Fix.**

- Arrow keeps the `LIKE` patterns whose automata are small. Any other is matched by [our own loop](../../crates/sql/src/functions/text/like.rs), which asks whether it has been cancelled.
- The library keeps the searches in which the text times the pattern is small. Any other [steps through its NFA](../../crates/sql/src/functions/regex/automaton.rs), and asks too.
- [Projections](../../crates/query/src/planner/workarounds/projections.rs) are not merged if their casts would nest deeply, so planning them is no longer exponential. Physical planning also has stop points.
- Removing keys is linear, and a long frame asks at each row.

**Tests.** The tests of both matchers, which compare them with the libraries, `one_long_call_of_a_function_stops_on_every_node_when_it_is_cancelled`,
`casts_that_nest_once_their_projections_are_merged_are_planned`, and the case.

**Cost.** A regular expression over megabytes can be tens of times slower. A `LIKE` whose pattern is computed is no longer simplified to an equality.
