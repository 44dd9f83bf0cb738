# F-176 to F-178: A computed `CHAR` in `USING`, and two names that are refused (open)

An independent tester of [F-168](f-168-a-merged-char-and-bpchar.md), [F-172](f-172-returning-took-the-target.md) and [F-173](f-173-a-column-listed-twice-as-a-key.md) found these.

**F-176.** `min(k)`, `first_value(k)`, a `CASE` with no `ELSE` and a union with a bare `NULL` keep the length of a `CHAR(n)` in Silt, and lose it in PostgreSQL. An inner join chooses its merged side by that length, so the result can have the other side's trailing spaces.
With such a value on the right of a `CHAR` of another length, `ca3d9625` is wrong too. With one on the left of a `BPCHAR` it was right, so there the fix of F-168 is a regression. The same rows match in either case.
Such a join is now refused with `0A000`, unless both sides have one length.

**F-177.** `SELECT *, a.id AS id FROM a JOIN b USING (id) ORDER BY id` gets `42000`, in `ca3d9625` too. The merged column stands for `a.id`, but the two are not known to be one value when the alias is told from the wildcard.

**F-178.** `UPDATE t … FROM o.t s … RETURNING (SELECT max(o.t.x) FROM o.t)` gets `0A000`. So does a subquery with a column `t` of its own, if `FROM` has such a column too. The check of F-172 does not tell scopes apart. `ca3d9625` answers both.

**Tests.** The cases of these ids. Those of F-177 and F-178 are expected to fail.
