# D-104: An `inet` parameter is still compared as a text after a subquery (open)

**How it showed.** In an independent review of D-74, `SELECT a < b FROM (SELECT $1 AS a, $2 AS b) s` was false for the addresses `9.0.0.1` and `10.0.0.1`. So was `coalesce($1, $2) < $2`, and `VALUES` of them were sorted as texts.

**Cause.** The fix of D-74 looks only at the direct operands of a comparison. Anywhere else the parameter becomes a text.

**Why it is open.** Refusing it in every subquery would refuse `MERGE … USING (VALUES ($1))` into a column of text, which works. The type would have to be followed through the plan, as those of `CHAR(n)` and `JSONB` are. That was not attempted.

**Test.** `digits.a_parameter_of_a_type_that_silt_lacks_is_not_compared_as_a_text_after_a_subquery`, which is expected to fail.
