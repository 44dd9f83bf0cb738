# W-21: A float is rounded differently when it is stored than when it is cast

**Who found it.** The directed review of `d69194e`.

**How it showed.** `1.115::float8 * 3` was stored in a `NUMERIC(8,2)` as 3.34, and cast to 3.35.

**Cause.** The assignment took the float's shortest digits, and the cast 15 of them.

**Fix.** Both take 15, or 6 for a `REAL`.

**Test.** `exact_values::a_written_value_does_not_depend_on_its_neighbours_or_its_route`.

**Cost.** None.
