# D-53: `nullif` gave its first argument in the type of the second

**How it showed.** Random expressions were compared with PostgreSQL. `nullif(day, at)` was a `TIMESTAMP`, a `REAL` got the digits of a `DOUBLE PRECISION`, and `nullif(0.1::real, 0.1)` was null.

**Cause.** Both arguments were cast to a common type, as those of `coalesce` are. PostgreSQL casts them only as `=` does.

**Fix.** For those pairs of types the call becomes a `CASE`.

**Test.** `common_types.slt`.

**Cost.** The first argument is computed twice.

**D-76.** A volatile first argument was still widened, since it must not be computed twice. A `REAL` or a `DATE` is now narrowed again, which loses nothing. A `TIMESTAMP` beside a `TIMESTAMPTZ` is refused
with `0A000`, because a local time that its zone skips would come back as another. The case of D-76 tests it.

**What is left.** An integer is still widened, and its value does not change.
