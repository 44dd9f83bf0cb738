# D-35: A plain `NUMERIC` refused the quotients of other programs

**How it showed.** An independent review of the fix of K-3 loaded `0.33333333333333333333`, as PostgreSQL dumps a third, and got `22003`. So did Python's
`Decimal(1) / 3`, NumPy's `1.333333333333333259e+00`, a cast of such a number in JSON, and after an upgrade every insert under an old default that computes one.
An existing column cannot be widened to more places, so such a feed had no way on.

**Cause.** Only floats, and Silt's own quotients, counted as approximate.

**Fix.** Outside a key, a number with more than 18 places and at least 16 digits is rounded again, as is a float in scientific notation with more than 17 digits.
Amounts of 17 or 18 places, small exact numbers such as `1e-18`, and all keys are still refused.

**Test.** `plain_numeric.slt`.

**Cost.** D-23 is wider: an exact number of that shape, such as `1.00000000000000000001`, is rounded to 16 places, as it was before K-3 was fixed. Its spelling
cannot tell it from a quotient. That was judged the lesser harm, since the error is below one part in 10^16 of a unit, and the loads are common.

**What is left.** A product that PostgreSQL gave 17 or 18 places is refused, because it cannot be told from an exact amount.
A cast of a column of text rounds before a key sees the number, so two such keys became one row. That was [K-40](k-40-cast-makes-two-keys-one.md).
