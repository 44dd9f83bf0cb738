# OS-9: `regr_count(DISTINCT a, a)` gets `XX000`

**Who found it.** An independent test, by a model, which followed DataFusion's bug reports.

**How it showed.** Every aggregate of two arguments failed if it had `DISTINCT` and one value twice.

**Cause.** The rule that turns a distinct aggregate into a grouping counts the different arguments of all calls, and then takes each call to have one.

**Fix.** The rule is skipped if a distinct call has several arguments.

**Cost.** None.

**Test.** `ordered_aggregates.distinct_pairs_may_have_one_value_twice`.
