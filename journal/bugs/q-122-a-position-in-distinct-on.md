# Q-122: A position in `DISTINCT ON` of a subquery meant an outer column

**How it showed.** An independent tester of [Q-120](q-120-distinct-is-dropped-over-an-outer-join.md) ran `SELECT k FROM a WHERE k IN (SELECT DISTINCT ON (1) b.k AS k FROM b JOIN c ON b.k = c.k)`, and it lost rows. `ca3d9625` does the same.

**Cause.** The position became the bare alias. DataFusion drops the alias of `b.k AS k`, found the name in two tables, and took the outer query's.

**Fix.** Such a position becomes the item's column, as a written name already did.

**Test.** A case in `tests/bugs/sql/generated_sql.py`.

**Cost.** One more form of Q-125.

**Attack.** An independent tester compared about 3,400 random queries with PostgreSQL and the build before. 185 became right and none wrong. Two that have both `x` and `+x` as keys are now refused (Q-125).
