# A-781: An `UPDATE` misses rows, since its `SET` types a parameter before its `WHERE`

**How it showed.** An independent test of the fix of [J-9](j-9-a-number-with-several-places.md), by a model, ran `UPDATE t SET flag = ratio >= $1 WHERE price >= $1` with an untyped `0.1`, and no row was changed. That fix caused this.

**Cause.** The type came from the place that is written first. PostgreSQL reads `WHERE` before `SET`, and reads `GROUP BY`, `DISTINCT ON` and windows after `ORDER BY`.

**Fix.** The places are put in PostgreSQL's order. An upsert's `SET` still comes first. [A-900](a-900-a-number-that-group-by-repeats.md) is about places that cannot be described apart.
`sum` of a `REAL` is a double in Silt, which is a listed difference, so a parameter that is first compared with it is one too.

**Test.** Its cases in `tests/bugs/protocol/first_places.py`.

**Cost.** One more copy of the syntax tree, for a query that repeats such a number.
