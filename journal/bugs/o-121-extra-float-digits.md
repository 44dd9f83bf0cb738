# O-121: `extra_float_digits = 0` was accepted and ignored

**How it showed.** After that `SET`, `(0.1::float8 + 0.2::float8)::text` was `0.30000000000000004`. In PostgreSQL it is `0.3`.

**Cause.** The setting was listed among those that change no answer. That is true only of 1, 2 and 3, which are what drivers and `pg_dump` ask for.

**Fix.** A value below 1, which asks for the rounded form of PostgreSQL 11, is refused. One that PostgreSQL does not take gets `22023`.

**Test.** The case.

**Cost.** Such a `SET`, or a connection that asks for it, fails with `0A000`.
