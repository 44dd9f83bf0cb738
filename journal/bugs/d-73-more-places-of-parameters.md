# D-73, D-74, D-78: More parameters with the wrong type or value

**How it showed.** A binary array lost a lower bound other than 1, so its subscripts moved (D-73). `round(x, $1)` kept the places of `x` as zeros. `t = $1 OR id = $1::int` could not be described, nor could a
recursive query that starts with a bare parameter. `coalesce($1, id)`, `CASE WHEN $1`, `FILTER (WHERE $1)`, `left(s, $1)` and `$1 * interval '1 day'` were described as text, so asyncpg refused their values.
And since [X-54](x-53-parameters-take-the-wrong-type.md), `generate_series(big, $1, 1)` took only an `INT` (all D-78).

**Cause.** The bound was skipped. DataFusion infers a placeholder's type only from the other side of an operator.

**Fix.** Such an array is refused with `0A000`, as its text form is. More places give a type. The places of `round` and `trunc` are bound as a plain number. If a statement cannot be described, a parameter that is
cast only after its first use is tried as text.

**Tests.** `parameters::` in the cluster tests, and the case of D-73.

**Cost.** That refusal, even in `= ANY($1)`, where the bound would not matter.

**What is left.** Other places gave text until [D-75](d-75-parameters-are-described-as-text.md). A described `round(x, $1)` still reports the scale of `x`, to which JDBC pads.

**D-74.** Two parameters of a type that Silt lacks, such as `inet`, were compared as texts. A comparison, `greatest` or `least` of such a parameter with only parameters and literals is now refused with `0A000`.
One can still be stored in a column or compared with one, as drivers expect, and then has that column's type. The cases of D-74 test both.
