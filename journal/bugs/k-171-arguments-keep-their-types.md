# K-171: The arguments of `EXECUTE` keep their own types

**How it showed.** In an independent review of [W-123](w-120-four-small-faults-of-writes.md). `EXECUTE p(2.5)` of `SELECT n / $1`, where `n` is the integer 7, gives 2.8, and in PostgreSQL 2.
`WHERE n = $1` of `7.2` misses that row, and `SELECT $1` of `true` gives no text. The answer is that of the statement with its arguments written in, where PostgreSQL first converts them. Declaring the types in `PREPARE` avoids it.

**Cause.** `PREPARE` plans nothing, so `EXECUTE` knows only the types that were declared, and takes the others from its arguments. The types that Silt describes are not sure enough to convert a value by,
since they are found before Silt's own rules of typing have run. `sum(bigint)`, `extract` and `date_part` were described as integers until [S-155](s-155-fractions-of-parameters.md). A `NUMERIC` beside `stddev` is still described as a float, and a parameter of which nothing is known as text.

**Two attempts that failed.**

- Every argument was assigned to its described type. Of 875 statements, that made 14 differ from PostgreSQL that had agreed: `sum(b) * $1` rounded `2.5`, and `INSERT … VALUES (($1))` refused it.
- A fraction was rounded only where its place also refused `'0.5'`. That mended 274 of 1,731 statements. But an independent review found that `coalesce(sum(b), $1)` of `2.4` then gave 2,
  and that the extra planning made a resent transaction fail. A wrong answer to ordinary SQL is worse than this bug, so it was undone.

**Fix.** [An argument](../../crates/postgres/src/session/arguments.rs) is converted to the inferred type only where that keeps its value, and otherwise gets `42P18`. So a wrong inference can refuse a statement, but rounds nothing.

**Cost.** `EXECUTE p(2.5)` into an integer column now needs a declared type. A statement is described once, at its first `EXECUTE` with an undeclared argument that is not quoted.

**Tests.** The cases of K-171. One holds what the attempts broke.
