# N-13: A quotient of a `sum` lost its fraction in subqueries and arrays

**Who found it.** The directed review of `d69194e`.

**How it showed.** `LATERAL (SELECT t.total / t.n)` gave 225, and not 225.33.

**Cause.** The trace of an operand's type in PostgreSQL stopped at an outer reference, an array, an `Unnest` and the last round of a recursion.

**Fix.** The trace follows them all. The outer columns are traced first, each in its own scope.

**Test.** `common_types.slt`.

**Cost.** A quotient is refused if two subqueries use one name for a sum and for an integer.
