# D-53: `nullif` gave its first argument in the type of the second

**How it showed.** Random expressions were compared with PostgreSQL. `nullif(day, at)` was a `TIMESTAMP`, a `REAL` got the digits of a `DOUBLE PRECISION`, and `nullif(0.1::real, 0.1)` was null.

**Cause.** Both arguments were cast to a common type, as those of `coalesce` are. PostgreSQL casts them only as `=` does.

**Fix.** For those pairs of types the call becomes a `CASE`.

**Test.** `common_types.slt`.

**Cost.** The first argument is computed twice.

**What is left.** A volatile first argument is still widened (D-76), and so is an integer, whose value does not change.
