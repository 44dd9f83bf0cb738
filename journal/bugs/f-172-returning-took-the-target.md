# F-172: `RETURNING` took the target for a column of `FROM`

**How it showed.** An independent tester found it while attacking [F-167](f-163-ambiguous-names-in-keys-and-returning.md). `UPDATE t … FROM staging.t … RETURNING staging.t.x` gave the target's `x`.
`UPDATE t … FROM (SELECT 7 AS t) s RETURNING t` gave the target's whole row, and not 7. The last release has both.

**Cause.** The query of `RETURNING` reads only the target, under an alias that has no schema. Other columns of `FROM` are not found there, and so are refused.

**Fix.** These two are refused as well, with `0A000` and before the write.

**Test.** The case of F-172.

**Cost.** Those statements are refused. The check does not tell scopes apart, so it also refuses such a name in a subquery of `RETURNING` that has that table or column itself.

**Attack.** An independent tester compared about 170 writes with `RETURNING` beside `FROM` or `USING` with PostgreSQL and `ca3d9625`. The only valid ones that `ca3d9625` answered rightly and that are now refused are [those subqueries](f-176-what-an-attack-on-merged-names-found.md).
