# Small questions that read everything

**The problem.** Eight kinds of query that users of other databases had reported gave right answers, and read the whole table. A scan pruned only by a bare column beside a constant,
and its top-k knew only integers.

## Where to find more bounds

| option | |
|---|---|
| DataFusion's `preimage`, as for years | It replaces the comparison, so it must be exact, which a day is not where the clocks go back. It also sees no value in a generic plan. |
| In the scan's own conditions | They do not know the session's zone, so each bound would be a day too wide on either side. |
| A rule that adds a conjunct | Views and rollups would no longer match the query's filters. |
| **A step after rollups and binding, which adds only to the scan's filters** | Chosen. A bound may be loose, and no cached plan or match changes. |

A range is carried inwards through each function. Near a change of the clocks it takes the widest offset within two days. A test evaluates some forty functions at every half hour round five such
changes, in five zones, and finds no row outside its bounds.

## The other kinds

| kind | what was done | what was not |
|---|---|---|
| Bounds from a joined row | The small side is run first, and gives up to 32 ranges. | Putting its rows in its place would have lost the join inside the scan. |
| `min` and `max` | A top-k of one row for each. | Zone maps alone cannot answer, since they cover dead rows. |
| The latest groups | A small query finds k keys near the end, and the last becomes a filter. It looks eight times as far each time that it fails. | Computing the bound from the bucket's length is wrong where buckets are empty. |
| Pages by text or UUID | The top-k ranks by eight bytes after the blocks' common prefix. | The first eight bytes tie for keys such as `customer-0001`. |
| A list of pairs | From 32 rows it becomes a semi join, after the literals have their types. | Respelling it as `VALUES` would make quoted UUIDs texts. |
| 1,025 keys | Up to 16,384 are looked up, if the table has 1,024 rows for each. | |
| A view by a named zone | A call that names its zone means the same in every session. | |
| A filter on one side of a join | Its keys prune by up to 32 ranges, and not by their least and greatest. | Texts and UUIDs are hashed, and prune nothing. |

`tests/bugs/sql/small_questions.py` compares each kind with PostgreSQL, and counts what it reads, its subqueries included.

**What is left.** A `TIMESTAMP` beside `now()` now prunes outside UTC, but such a query still does not match its view. `to_char(at, …)` prunes nothing, and neither does a join to `generate_series`.
The first column of the primary key prunes only among rows whose sort keys are equal, since only those are in its order.

## Tenants and headers

A filter on a table of tenants or headers pruned nothing in two cases: if the join ran inside the scan, and if its key was a text or a UUID.

| option | |
|---|---|
| Transfer keys in every star | Not tried. By reading, the counts then choose a shuffle over the direct join, and every such scan loses its summaries. |
| **Transfer them only to prune, and leave the plan alone** | Chosen. The large table must be in the key's order, and the small one tiny or filtered in its own order. The keys are dropped unless their ranges leave out half of the span. |
| Look a prefix up in the files' key indexes | Not built. It alone would prune a table in order of time by a tenant, but each query would ask the delta about every file. |

Twelve days of 1.6 million headers, joined to 4 million lines, now read 8 blocks of the lines and 4 files, where they read 64 and 8. Warm, that scan was already only 9 ms of CPU, and no gain in CPU has been shown.

At rest, all headers with their lines take 28 ms of CPU where DuckDB takes 380, if the key is one integer. With a key of two columns it is DataFusion's hash join, at 487 against 433, and a third of that is probing its table. Those are of the release build
before this change. No join uses the order that both sides share, and nothing was measured under a stream.

## Two mistakes

The first version told only the scan of a bound. An aggregate that is kept for later queries is known by its operators, so one that had read only the end of a table could have answered for all of it. Each bound now has a filter too.

That filter then ran the reader's expression below a policy's, where an overflow showed a hidden row. It is now added only if it does nothing but compare columns with constants.

## An independent check

About 3,500 random queries were compared with PostgreSQL 15, in seven zones, on small files round changes of the clocks, with and without infinities. They nested the functions that give bounds, and had joined ranges,
ends, first groups and lists of pairs. Another 210 ran on 1.1 million rows whose ends were being deleted, 90 of them prepared. No answer differed.
