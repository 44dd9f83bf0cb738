# D-23: A long number was stored as the short one beside it (partly fixed)

**How it showed.** A plain `NUMERIC` took `0.30000000000000004` for `0.3`. `DELETE … WHERE text::numeric = v` and `WHERE v <= 0.3` chose wrong rows, `DISTINCT` merged the two, and `round(v, 2)` of `0.11499999999999999` was 0.12.

**Cause.** The digits of a float or of a dumped quotient are [rounded to 16 places](d-35-quotients-of-other-programs.md), and those numbers often lie just beside a short one. Once stored, nothing told them from it.

**Fix.** As in rounding to odd, a number that would be rounded onto one of 8 places or fewer takes the next value on its own side: `0.3000000000000001`. A short number in a table is then exact, and a rounded one compares with
it, and is rounded again, as the original is. Literals, parameters, loads and casts all round so, and a feed still equals what was loaded from it. Nothing more is refused.

**Tests.** `lesser.rounding_does_not_choose_the_rows_of_a_write`, and `digits.a_long_number_is_not_stored_as_the_short_one_beside_it`.

**Cost.** Such a number is off by up to one unit in the last place, and not by half of one. A column that is declared as `NUMERIC(38,16)` is the same type, and rounds so too, where PostgreSQL takes the nearest.
A row that an earlier release stored as `0.3` no longer equals its feed's `0.30000000000000004`, so a test for a change finds one, once.

**What is left.** Two long numbers that agree to 16 places are one, and neither reads back as it was written. One below 5e-17 is zero, since `1e-16` would be wrong by any factor. Refusing those numbers fails whole
dumps and feeds ([D-70](d-70-floats-of-a-feed-refused.md)), and refusing their comparison fails every test for a change. They need a stored scale for each value.
