# Random queries

[Hand-written queries](postgresql-on-datafusion.md) had found a dozen wrong answers, and the rate had not fallen. So
`tests/differential/` makes typed random queries, sends them to Silt and to PostgreSQL 15, and shrinks each that differs.

## What made it work

- **Few values, and tiny tables.** With about ten values a type and at most 24 rows, joins match and groups have nulls.
- **Only queries with one right answer.** A `LIMIT` or a `ROWS` frame is ordered by a whole key. A quotient is rounded
  or only shown.
- **Shrinking.** A query is a tree whose nodes know simpler forms. Most finds came down to one line.
- **Half the queries are forced across two nodes.** Two bugs were in how a plan is encoded.

## The rate of finds

Each round ran after the last one's fixes, on new seeds, and often with a wider grammar. A query that either side
fails is not compared: about one in six. "New" counts causes, by hand, with those found by probing around a find.

| seeds | compared | differed | new causes |
|---|---|---|---|
| 0–7 | 2,793 | 88 | 21 |
| 10–17, 20–35 | 31,829 | 17, and not noted | 15 |
| 40–55 | a node died | | 3 |
| 60–75; 80–87 with `--scale 6` | 25,973 | 8 | 7 |
| 100–115; 120–127 with `--scale 3` | 20,038, and not noted | 7 | 2 |
| 140–163, before those two were fixed | 30,040 | 8 | 2, and 2 queries where we think PostgreSQL is wrong |
| 170–193 | not noted | 6 | 3, and 2 in our own repairs |
| 200–211; 220–235 with `--scale 2` | 40,169 | 0 | 0 |

The rate fell from one cause in 130 queries to fewer than one in 10,000, but the late ones were not the mild ones, and
two clean runs prove little. The
grammar has no recursion, no views, no parameters, and no table large enough to be hashed into partitions or to spill.

## What it found

All are in [`random_finds.slt`](../crates/silt/tests/sql/random_finds.slt). The worst:

| query | what DataFusion 55 did | now |
|---|---|---|
| `a RIGHT JOIN b … WHERE a.x OR b.x` | Its physical filter pushdown finds columns by name, and read `b.x` twice. | That rule is gone. The logical one had done the work. |
| `id IN (SELECT a.id FROM a, b WHERE b.id = outer.n)` | Took `b.id` for `a.id`. | Matched columns are renamed. |
| `(SELECT 'a', … UNION ALL SELECT 'b', …) ORDER BY 1, 2 LIMIT 3` | Each side sorted by the second key alone, and they shared a threshold. It depends on timing. | Such a sort is whole. |
| A join on `IS NOT DISTINCT FROM` beside one on `=` | Reordering gave all keys one kind of equality. | Keys with their nulls filled in, and a filter. |
| `(… ORDER BY x OFFSET 3)`; `row_number() OVER ()` or `array_agg` over a sorted subquery | Dropped the sort. | It is kept, or handed to the call. |
| `sum(x) FILTER (…) OVER (…)`, on a worker | The filter is not encoded. | A `CASE`. |
| `WHERE k = 1 GROUP BY ROLLUP (k) ORDER BY k` | Took `k` to be still constant. | The key is hidden from it. |
| `LEFT JOIN (… WHERE k = 1) x … ORDER BY x.k` | The same, through an outer join. | The same. |
| `ON a.x + b.x = c.x` | Dropped the condition when it reordered the joins. | Such a plan keeps its written order. |
| `99 NOT IN (SELECT nullable …)` | Minds nulls only for a column. | Counts. |
| `a IN (b, c) AND a IN (1, 2)` | Intersected the lists as written. | They are screened from each other. |
| `max(float) … GROUP BY` | Lost NaNs, and turned `-Infinity` into the least finite number. | Our own. |
| `GROUP BY k ORDER BY k LIMIT 1000000000000000` | Allocated for the limit, which ended the process. | That optimisation is off. |

Two were found by accident. To keep the sort below an `OFFSET` we gave it a limit of 2^48.
Both query nodes died within a minute; and once that was fixed, rows went missing, because a limit reaches a worker as
32 bits. A user's `LIMIT` could have done either.

The cost in speed of the rules that are now off has not been measured. The last find to be fixed was `f >= 0 AND f > '-0'`,
which kept the zeros, because DataFusion keeps only the bound that it thinks is tighter. The `stddev` of a moving frame was
3.5e-7 where it should be 0; that is documented, and the comparison now allows a float to be off by 1e-5.

## A second campaign

It ran beside a day of speed work, on each new build, with generic plans and reuse forced for half the queries once they
existed. `--tiles` was added: queries like a dashboard's on 240,000 rows, each asked four times with writes between,
because tiny tables reach neither the scan's kernels nor a summary.

| kind | seeds | compared | differed |
|---|---|---|---|
| Any query | 1000–1023, 1030–1069, 1100–1123, 1200–1231, 1300–1363 | 154,150 | 10 |
| Any query, after the last fix | 1400–1447, 1500–1531, 1600–1623 | 87,223 | 0 |
| `--tiles` | five runs of eight seeds, from 2000 to 2047 | 20,482 | 0 |

- Three were in code less than an hour old: a limit that did not reach a worker, and twice a null group that a key filter lost.
- Three were old: an item of an `IN` list, and two things above a union. Probing around those found a fourth.
  [The list of bugs](bugs-found.md) has them. A subquery that refers to a union's column of mixed decimal types is now
  refused, which is a loss: most such queries were answered rightly.
- Time zones had no summer after 2099. Our own conversions now have one, and Arrow's functions are refused there.
- Three were the generator's own fault. It let two windows number identical rows.

So old causes still come at about one in 80,000 queries. There are probably more.

## Errors are worth following

A query that Silt fails is only counted, since failing is allowed. After general unnesting and the rewrites of joins had landed, we shrank
every internal or misleading error instead (`--errors '^(XX|42)'`). None of the queries had a wrong answer, but one of the causes could give one.

| error | cause | now |
|---|---|---|
| A missing table, a missing or ungrouped column, or `DISTINCT ON` that did not match its `ORDER BY`, all beside `USING` | Our rewrite gave a subquery's `ORDER BY` the merged column of the outer query. In a scalar subquery that is a legal outer reference, so **the answer was wrong**. | `ORDER BY` is spelled out in its own scope. |
| "Physical input schema should be the same" | A union kept saying that a column is never null after the optimiser had changed a side. | A last rule tells it. DataFusion's check can be turned off, but it also guards types, so it stays. |
| A merge, a window or an aggregate whose input was not sorted or divided as it needs | DataFusion drops a sort by constants, or an exchange by an equal column, and later forgets why. | They are put back before the plan is checked. |
| A projection that did not match its input | DataFusion answered a total that has a `FILTER` from the statistics of the total below it. Only the difference of their names kept that from being a wrong answer. | That rule is kept from such plans. |
| A lost column in a correlated union | DataFusion declares a union's side to have the union's names without giving it aliases, and our unnesting relied on those names. | The side gets aliases. We first qualified the keys of joins afterwards, which mended only one symptom. |
| A repeated column, or "try a join" | An alias had the name of a matched column, or an `IN` was matched by an expression. | Silt unnests these itself. |
| "expected integer but found bigint" | A call above a union was settled for the type of its first side. | It is settled for the common type. |
| `date \|\| date` | Once any type in a query had changed, a quoted literal beside `\|\|` was read as the other operand's type. | It stays a text. |
| `-(t - d)`, `ARRAY[uuid, NULL]` | DataFusion refuses the types while it builds the plan. | They are cast first. |

The random queries also found one wrong answer directly, at seed 54003. DataFusion says that a scalar subquery is never null if its column
is never null, and the unnesting matched such a value with `=`. Of seven queries that we then wrote around it, five were answered wrongly,
with `NOT IN`, `ANY` and `IS NULL`. `workarounds/scalar_nulls.rs` corrects the plan before anything is unnested.

Three errors from the last run, seeds 56000 to 56011 with `--scale 6`, were not mended then. Query 117 of seed 56002 meets DataFusion's "Ordering
direction required for DISTINCT with limit". `7 IN (SELECT h FROM b WHERE h = outer.id)`, where `h` is a `SMALLINT`, fails with
"Projections require unique expression names", and so does one other query. `93438b2` has since mended that `IN`. The other two became the bugs K-10 and K-16.

Seed 7102, query 953, differed because PostgreSQL 15 is wrong. `SELECT DISTINCT k, 10 FROM a WHERE k = 1 GROUP BY ROLLUP (k)` loses its
total there, as it takes `k` to be still constant. The generator no longer puts `DISTINCT` on a query that has both a `WHERE` and
grouping sets.

## The written answers

The `.slt` files had been compared only with their authors' answers. `tests/differential/written.py` replays their writes on DuckDB, by
a few mechanical rules, and sends their queries unchanged. Of 330 queries DuckDB agrees with 243. We had hoped to mark only
a few, but these files dwell on just what differs between dialects: 87 are marked, each with its reason. PostgreSQL agrees with
304, which leaves 18 that neither can judge: Silt's own tables, settings and `version_column`, and its narrower sums. No
written answer proved wrong. Counts of rows written, and errors other than those in a query's data, are not judged.

## `sum(bigint) / count(*)`

PostgreSQL's `sum(bigint)` is a `NUMERIC`, so this keeps its fraction; ours is a `BIGINT`, and it truncated. So did
`extract(month FROM d) / 4`. Returning decimals would fix it, but every sum and every `GROUP BY extract(…)` would then
be sorted and sent in 128 bits. The type shows in a value only when it is divided, so the planner traces the operands
of each integer division back through subqueries, to the type that PostgreSQL would have (`planner/quotients.rs`).
Sums are untouched.

## Stacks, names and large tables

The grammar above dwells on types and expressions, and missed the unsound rules that an independent review then found.
`tests/differential/shapes.py` has only integers, and spends its length on shapes: groups, windows, sorts and limits on top of
each other, labelled unions, `WITH` queries that are read twice, and names that collide. A node divides a scan only beyond half a
million rows, so two of its tables are views that keep a few of 1.1 million. PostgreSQL is given only those few. Four seeds are in
`make test`. On the old rules, 146 of their 800 queries fail or differ. On the new ones it found [S-21](bugs/s-21-valid-stacks-fail.md).

In about 55,000 more, two differed, both because PostgreSQL 15 is wrong. Seed 302 met its fault with `ROLLUP` of a column that `WHERE` fixes. In seed 401
it loses rows of a windowed `count` that a `LATERAL` subquery compares with an outer column, and gives Silt's answer once `OFFSET 0` is added.

## Why the grammar is not in `make test`

It needs a PostgreSQL server, whose answers change between versions, and any change to the grammar changes every seed's
queries. What it finds goes into the `.slt` file, which is.
