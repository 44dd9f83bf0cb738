# D-72: A tiny quotient was equal to zero

**How it showed.** `DELETE … WHERE wei / 1e18 = 0` deleted the rows with fewer than 50 wei.

**Cause.** The quotient was rounded to 16 places before it was compared, as in [K-20](k-20-edges-of-types.md).

**Fix.** A quotient or a rounded product that is compared with a zero is computed as a formula, which keeps the digits of a small result.

**Test.** `plain_numeric.slt`.

**Cost.** Such a comparison is computed row by row in 256 bits.

**What is left.** Beside any other number, or as a column of a subquery, it had 16 places until [D-85](d-85-rounded-numbers-decide.md).
