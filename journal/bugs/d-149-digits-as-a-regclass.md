# D-149, D-150: Digits as a `regclass`, and three rare forms that fail (open)

An independent tester of [S-124](s-124-rows-with-jsonb-that-were-refused.md) confirmed these. `ca3d9625` has them too.

**D-149.** A text of digits is always an OID. In PostgreSQL 15 only a quoted literal is, and a value of type `TEXT` is a name, as is any argument of `to_regclass`.
So `'2'::text::regclass` gives 2, and not the table called `"2"`, or `42P01` if there is none. The cast is one function, which sees a text in both cases. No fix was tried.

**D-150.** No fix was tried for these either.

| Form | Outcome | Another way |
|---|---|---|
| An array of `JSONB` joined to one element by `\|\|` | `42883` | Use `array_append`. |
| A quoted array in a recursive term, whose first term has an array of `JSONB` | `42883` | Cast it. |
| `grouping(ROW(c, j))` under `ROLLUP`, of a `CHAR(n)` and a `JSONB`, if the row is also shown | `42803` | Group by the two columns. |

**Tests.** The cases of these ids, which are expected to fail.
