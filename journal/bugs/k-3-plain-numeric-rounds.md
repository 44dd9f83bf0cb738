# K-3, W-24: A plain `NUMERIC` dropped digits, and merged keys

**Who found it.** The directed review of `d69194e`.

**How it showed.** `1.000000000000000001` and `1.000000000000000002` were both acknowledged as keys, and one row was left. `1e-18` was stored as 0.

**Cause.** A plain `NUMERIC` is a `NUMERIC(38,16)`, and was rounded as if its scale had been declared.

**Fix.** The one reader of digits refuses to round for that type, so literals, parameters, `COPY`, files, arrays and casts of text are all covered, in old tables too.
What is approximate already is still rounded, or pandas and dbt could not write: a float, 12 to 17 digits that are the spelling of a float, and the result of a
query that multiplies or divides. In a primary key nothing is rounded.

**Test.** `plain_numeric.slt`.

**Cost.** Such numbers are refused with `22003`. D-35 lets the long quotients of other programs through again. A column that is declared as `NUMERIC(38,16)` refuses them too.

**What is left** is D-23. An exact number below 1 that happens to be the spelling of a float, such as `0.012345678901234567`, is still rounded outside a key. psycopg2 and CSV send
floats in just that way, so nothing can tell the two apart. Only a type with a scale for each value would keep both.

A later attempt narrowed what that rounding can do, and not the rounding itself: it [cannot choose a row](k-40-cast-makes-two-keys-one.md), and a cast that is compared with a constant sees all its digits.
Two narrower rules were rejected on what they would refuse. One that demands 12 digits after rounding refuses PostgreSQL's `1 / 7000000` and the float `5.551115123125783e-17`, which is `0.1 + 0.2 - 0.3`.
One that refuses what rounds to a short number, as `1.00000000000000000001` does, refuses PostgreSQL's `2.0 / 3 * 1.5` and the float `0.30000000000000004`. One such row fails a whole dump.
