# F-75, F-87: A row loses the sign of a zero, and some equal rows differ

**How it showed.** In independent reviews, `ROW('-0'::float8)::text` gave `(0)`, and PostgreSQL `(-0)` (F-75). Rows with the arrays `{0}` and `{-0}` were two groups, and did not join.
Rows with `1 day` and `24 hours` differed for `IN (SELECT …)`, `nullif` and `array_agg(DISTINCT …)` (F-87).

**Cause.** Arrow tells the two zeros apart inside a struct. So a row was made with only one of them, but not inside its arrays. And those three forms did not ask for a row's key.

**Fix.** A row keeps what it is given. Wherever rows are compared, sorted or grouped, they have keys, as arrays of floats do.

**Tests.** The cases of F-75 and F-87.

**Cost.** Rows with floats are grouped by a copy in bytes. [F-92 and F-93](f-92-equal-values-with-two-spellings.md) are what is left.
