# N-17: A value was rounded to its neighbour's type

**Who found it.** The directed review of `d69194e`.

**How it showed.** In a recursive query, `0.5` became 1 after a first term of `0::numeric`. Beside a `NUMERIC(8,2)`, `'1.555'` became 1.56 in `lag`, in array functions and in `EXCEPT`.

**Cause.** The check of a recursion's types ran before quotients had theirs, and passed over literals, arrays and intervals. Other implicit casts were not checked.

**Fix.** That check runs once the types are settled. The sides of `INTERSECT` and `EXCEPT` are aligned as those of `UNION` are. Any other implicit cast of a quoted number fails if it would round.

**Test.** `common_types.slt`.

**Cost.** Those queries are refused with `0A000`, which says what to write instead.
