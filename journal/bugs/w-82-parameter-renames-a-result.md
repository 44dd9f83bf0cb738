# W-82: A parameter in `coalesce` took away the name of its result

**How it showed.** `SELECT coalesce(x, $1) FROM t ORDER BY coalesce` failed with `42703` when it was prepared, and so did a query that read that column of a subquery. Both had worked before [D-78](d-73-more-places-of-parameters.md).

**Cause.** To find the parameter's type, the whole call was replaced by a `CASE`, whose column has another name.

**Fix.** Only the parameter is replaced.

**Test.** `parameters::a_parameter_takes_its_type_from_a_function_or_its_first_use`.

**Cost.** None.
