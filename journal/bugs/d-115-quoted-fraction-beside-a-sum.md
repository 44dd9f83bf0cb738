# D-115: A quoted fraction beside `sum(bigint)` is refused

**How it showed.** `sum(n) IS DISTINCT FROM '0.5'`, `sum(n) > '0.5'` and `sum(n) / count(*) > '0.5'` failed with `22P02`.

**Cause.** That sum is a `BIGINT` here and a `NUMERIC` in PostgreSQL, and a quoted literal takes its neighbour's type.

**Fix.** Beside an operator, in `IN` and in `BETWEEN`, a literal that is no integer is read as a decimal if its neighbour is a `NUMERIC` in PostgreSQL. The trace that decides whether a quotient keeps its fraction tells that.

**Test.** `digits.a_quoted_fraction_may_stand_beside_a_sum_of_bigints`.

**Cost.** In those places `'0.5'::bigint` looks the same, and is taken for 0.5 where it should fail. `coalesce(sum(n), '0.5')` is still refused.
