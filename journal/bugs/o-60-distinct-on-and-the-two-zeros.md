# O-60: `DISTINCT ON` keeps the wrong row if a sort key has both zeros

**How it showed.** `SELECT DISTINCT ON (x) y … ORDER BY x, y` kept the row with `-0` in `x`, though one with `0` had a lower `y`. An independent review found it with random sorts.

**Cause.** Every other `ORDER BY` sorts a float by a key that has one zero. That of `DISTINCT ON` did not, because its groups take the zeros for equal anyway.

**Fix.** It has the same keys as the others.

**Test.** The end of `equal_values.slt`.

**Cost.** One addition for each such value.
