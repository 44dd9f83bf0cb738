# F-75: A field of a row loses the sign of its zero (open)

**How it showed.** In an independent review, `ROW('-0'::float8)::text` gave `(0)`. PostgreSQL gives `(-0)`.

**Cause.** Arrow tells the two zeros apart inside a struct. So a row is made with only one of them, in order that equal rows compare, group and join as equal.

**Not fixed.** No fix was built. Each place that compares or hashes rows would have to drop the sign instead, and one that was missed would give wrong groups, which is worse.

**Test.** The case `values.a_field_of_a_row_keeps_the_sign_of_its_zero`.
