# F-175: Two ambiguous names were taken

**How it showed.** An independent tester found them while attacking [F-163 and F-167](f-163-ambiguous-names-in-keys-and-returning.md). PostgreSQL refuses both, and the last release takes both.

| Form | What Silt takes | Cause |
|---|---|---|
| `SELECT id, b.id FROM a LEFT JOIN b USING (id) ORDER BY id` | One of the two results | The check runs before types are known, when a merged column may yet be that of either side. |
| `UPDATE t … FROM staging.t … RETURNING t.x` | The target's column | The query of `RETURNING` reads only the target. |

**Fix.** The first gets `42702` if an outer join may make that side null, which needs no types. The sides of an inner join are equal and sort alike, so those are still taken. The second gets `42P09`.

**Tests.** The cases of F-175.
