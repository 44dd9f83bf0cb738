# AW-4: A write was refused if a kept scalar subquery had a lateral item

**How it showed.** An independent test of the fixes of raced writes and subqueries, by a model, assigned a `string_agg` over `unnest`, and got `0A000`.

**Cause.** DataFusion lists the references of inner lateral items among those of the subquery to its outer query. Once kept, it passed for a correlated one with no aggregate.

**Fix.** That list is cleared when a subquery is kept.

**Cost.** None.

**Test.** `every_batch_has_the_answers_of_the_first` in `tests/bugs/writes/single_answers.py`.
