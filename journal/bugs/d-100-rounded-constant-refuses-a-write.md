# D-100: A write that compares a ratio with a rounded constant is refused

**How it showed.** In an independent review of [D-85](d-85-rounded-numbers-decide.md), `UPDATE … WHERE p / q >= 2 / 3.0` of plain `NUMERIC`s failed with `22003` if a row had that very ratio. So did
`a / b >= 0.3333333333333333`, and a comparison with such a float. All had been right.

**Cause.** D-85 refuses a quotient that cannot be traced if it is rounded onto a constant. These constants are themselves that quotient, rounded alike.

**Fix.** `is_clear` refuses it only if it is rounded to 12 places or less, or to under 12 digits.

**Test.** `digits.a_write_may_compare_a_ratio_with_a_rounded_constant`.

**Cost.** Such a quotient equals a long constant that agrees with it to 16 places, as it did before D-85. That is a part of D-23.
