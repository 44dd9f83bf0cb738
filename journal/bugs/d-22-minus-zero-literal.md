# D-22: `-0.0` was stored as a float's negative zero

**How it showed.** `INSERT … VALUES (-0.0)` stored `-0`, where `INSERT … SELECT` and PostgreSQL store 0.

**Cause.** The literal's digits were read straight as a float, though it is a `NUMERIC`, which has one zero.

**Fix.** An unquoted zero loses its sign.

**Test.** `common_types.slt`.

**Cost.** None.
