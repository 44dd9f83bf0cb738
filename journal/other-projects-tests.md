# Other projects' tests

The statements in the test files of four other databases are run on Silt and on PostgreSQL, which is the judge. The files are not in this repository.
A little of each dialect is translated, and a statement that PostgreSQL cannot read is left out. This is `0de7dbcc`, which had no panic and no `XX000`:

| | DataFusion | DuckDB | Materialize | RisingWave |
|---|---|---|---|---|
| Files | 506 | 4,698 | 597 | 628 |
| Statements that agree, or that both refuse | 3,743 | 18,727 | 13,335 | 2,188 |
| The same on `ca3d9625` | 3,743 | 18,717 | 13,334 | 2,188 |
| That Silt refuses, or did not finish in 5 s | 64 | 659 | 1,765 | 13 |
| That Silt answers, where PostgreSQL has a data error | 4 | 12 | 12 | 0 |
| That differ | 0 | 11 | 30 | 0 |

Those that differ have several right answers or [a documented type](../docs/sql.md#where-silt-differs-from-postgresql).

Four statements that agreed on `ca3d9625` did not agree in this run. Two have several right answers: an `OFFSET` without an order, and a `UNION` of equal `CHAR`s of two lengths.
Two timed out on a busy machine. Run again side by side, they took under 4 s on both versions.

| On `0de7dbcc` | |
|---|---|
| PostgreSQL 15.9's regression queries | 3,374 agree, and 8 differ for [an accepted reason](../tests/differential/regress-accepted.txt). `ca3d9625` refused one of them, and the others have the verdict that they had there. |
| TPC-DS, at scale 0.1 | All 99 queries are right under each value of `silt.distribute`, and in their varied forms. |
| [dbt's suite](../docs/dbt.md#dbts-own-suite) | 231 tests pass, as before. |

An earlier run on `ca3d9625` compared more of the same files, above all of RisingWave's, and has not been repeated. In it 47,560 statements agreed and 148 differed. Shuffled among the nodes and with generic plans, 47 more differed.
Each had several right answers or a documented type, but for the texts of `format_type(26, 1)` and `'2'::text::regclass`, which now agree.
Of those that agreed on `d69194e`, 82 no longer did. 58 have a number of over 38 digits, 22 are refused as [the SQL page](../docs/sql.md) says, and one timed out on a busy machine.
The last was [K-180](bugs/k-180-a-nearer-table-took-an-outer-name.md), which has been fixed since. Six regression queries that agreed on `d69194e` also have over 38 digits, and are now refused.

Still earlier runs translated each dialect differently, so their counts cannot be compared with these: 55,287 statements agreed on `0696dfe`, and 60,892 on `4e2a9efe`. They led to
[S-40](bugs/s-40-a-column-hides-an-outer-table.md) to S-47, S-50, [K-90](bugs/k-90-a-column-beside-a-wildcard.md) to K-98, and [K-137](bugs/k-136-rare-calls.md). Read the refusals too: K-90, the worst, showed only there.
Random queries after the first run found [S-48](bugs/s-48-a-with-query-sees-itself.md), [S-49](bugs/s-49-a-subquery-is-sorted-by-an-outer-column.md) and
[S-52](bugs/s-52-in-tests-the-inner-column.md), in 100,000 queries. The 500,000 that should find nothing after the last fix have not been run.
Instead, 358,000 random shapes were run on five builds from `990e15b1` to `349e48a3` (seeds 302100 to 302169, and 303000 to 303287), and 308,272 agreed. PostgreSQL itself failed on nearly all of the rest.
Silt had one wrong answer, [Q-120](bugs/q-120-distinct-is-dropped-over-an-outer-join.md), which was then fixed, and two errors that it should not have: [Q-121](bugs/q-121-two-windows-of-one-key.md), and a `42701`. In six more that differed, PostgreSQL was wrong.

PostgreSQL 15 is itself wrong for about one random shape in 30,000, so read a difference before you believe it. It does not sort by a key of a `ROLLUP` that a join has
made constant (seed 280061). And it keeps the groups of a `LATERAL` subquery whose `row_number()` it has cut short for an earlier outer row (seed 281002).
