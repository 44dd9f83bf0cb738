# K-170, K-171: A distinct zero lost its sign, and `EXECUTE` typed a parameter by its argument

**How it showed.** Independent reviews of [K-153](k-151-refusals-zeros-and-microseconds.md) and [W-123](w-120-four-small-faults-of-writes.md) compared them with PostgreSQL. The last release has both bugs too.

| id | statement | Silt | PostgreSQL |
|---|---|---|---|
| K-170 | `sum(DISTINCT x)` or `array_agg(DISTINCT x)` of only `-0` | `0` | `-0` |
| K-171 | `EXECUTE p(2.5)` of `SELECT n / $1`, where `n` is the integer 7 | `2.8` | `2` |
| K-171 | `EXECUTE p(7.2)` of `… WHERE n = $1` | no row | that row |

**Cause.** A lone `DISTINCT` aggregate is planned as a grouping by its argument, and such a grouping makes one key of both zeros (K-170). `PREPARE` plans nothing, so `EXECUTE` knows only
the types that were declared, and takes the others from its arguments (K-171). Silt's answer is then that of the query with its arguments written in.

**Fix.** The grouping that a `DISTINCT` aggregate becomes keeps the sign of its zeros, as a written one does, and can still spill (K-170).

`EXECUTE` describes each place of an undeclared parameter on its own, and acts only if they agree (K-171). A time, or a decimal for a `REAL`, is then passed as a quoted literal.
A fraction is rounded if its places are described as integers and each refuses `'0.5'`. What this leaves is [K-175](k-175-some-arguments-keep-their-types.md), which also has the attempt that failed.

**Tests.** The two cases of `calls.py` that name them. Some 1,700 statements were compared with PostgreSQL and with the last release, and none that was right became wrong.

**Cost.** An `EXECUTE` with a fraction or a time for an undeclared parameter plans its statement once more, and once again for each place that it may round for.
As in PostgreSQL, a number that is too large for its integer place now gets `22003`. A `DISTINCT` aggregate of floats, other than a count, keeps one more integer for each value.
