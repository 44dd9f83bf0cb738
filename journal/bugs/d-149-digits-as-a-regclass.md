# D-149, D-150: Digits as a `regclass`, and three rare forms that fail (open)

An independent tester of [S-124](s-124-rows-with-jsonb-that-were-refused.md) confirmed these. `ca3d9625` has them too.

**D-149.** A text of digits was always an OID. In PostgreSQL 15 only a quoted literal is, and a value of type `TEXT` is a name, as is any argument of `to_regclass`.
So `'2'::text::regclass` gave 2, and not the table called `"2"`, or `42P01` if there is none. The cast was one function, which saw a text in both cases.

It is fixed. The cast now knows whether its operand is a literal, a parameter or a catalog's `name`. Any other text is a name, as is that of `to_regclass`.
The same holds for an array of texts, for the argument of a function such as `pg_relation_size`, and for a parameter that is declared as a string.

The cost is that `'1259'::text::regclass` gets `42P01`, in a stored view too. So do digits that are first cast to `name` or `CHAR(n)`, which PostgreSQL reads as an OID.

**D-150.** No fix was tried for these.

| Form | Outcome | Another way |
|---|---|---|
| An array of `JSONB` joined to one element by `\|\|` | `42883` | Use `array_append`. |
| A quoted array in a recursive term, whose first term has an array of `JSONB` | `42883` | Cast it. |
| `grouping(ROW(c, j))` under `ROLLUP`, of a `CHAR(n)` and a `JSONB`, if the row is also shown | `42803` | Group by the two columns. |

**Tests.** The cases of these ids. Those of D-150 are expected to fail.

**Attack.** An independent tester compared about 50 casts and catalog queries, also as views that older builds had stored, and about 1,100 requests through psycopg, psycopg2, asyncpg, JDBC, SQLAlchemy and `psql`.
An OID in `$1::regclass` worked in each driver. [Three rarer forms fail](d-157-what-an-attack-on-the-clock-and-regclass-found.md).
