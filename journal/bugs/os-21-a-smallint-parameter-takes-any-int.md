# OS-21: A repeated parameter that is a `SMALLINT` takes any `INT`

**Who found it.** The independent test of [the rule for parameters](../one-type-for-a-parameter.md), by a model.

**How it showed.** `WHERE s < $1 OR id = $1` with 40000 is answered, where PostgreSQL gives `22003`. The rows are those of an `INT`.

**Cause.** A `SMALLINT` parameter is bound as an `INT`, since few of DataFusion's functions take the former, and nothing checks its range first.

**Open.** It gives no wrong value.

**Test.** `narrow_parameters.a_parameter_that_is_a_smallint_takes_no_larger_number`, which is expected to fail.
