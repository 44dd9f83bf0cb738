# K-170, K-171: A distinct zero loses its sign, and `EXECUTE` types a parameter by its argument (open)

**How it showed.** Independent reviews of [K-153](k-151-refusals-zeros-and-microseconds.md) and [W-123](w-120-four-small-faults-of-writes.md) compared them with PostgreSQL. The last release has both bugs too.

| id | statement | Silt | PostgreSQL |
|---|---|---|---|
| K-170 | `sum(DISTINCT x)` or `array_agg(DISTINCT x)` of only `-0` | `0` | `-0` |
| K-171 | `EXECUTE p(true)` of `SELECT $1` | the boolean `t` | the text `true` |
| K-171 | `EXECUTE p(2.5)` of `SELECT n / $1`, where `n` is the integer 7 | `2.8` | `2` |
| K-171 | `EXECUTE p(7.2)` of `… WHERE n = $1` | no row | that row |

**Cause.** A lone `DISTINCT` aggregate is planned as a grouping by its argument, and such a grouping makes one key of both zeros (K-170). `PREPARE` plans nothing, so `EXECUTE` knows only
the types that were declared, and takes the others from its arguments (K-171). Silt's answer is then that of the query with its arguments written in.

**Not fixed.** No fix has been tried. These were weighed:

- Without that grouping, the distinct values of a sum could not spill, so large queries would fail for the sign of a zero.
- `EXECUTE` could describe its statement first, as the protocol's `Describe` does. That changes the types in every such statement, and [some parameters are described wrongly](s-100-more-rare-forms-that-fail.md),
  so it needs a wide comparison with PostgreSQL.

**Tests.** The two cases of `calls.py` that name them are expected to fail.
