# D-85, and parts of D-23 and K-20: A rounded number chose rows and merged groups

**How it showed.** `DELETE … WHERE wei / 1e18 IN (0, 2)` deleted the rows with 1 wei, and `UPDATE … WHERE text::numeric * 10 <= 3` changed the row of `0.30000000000000004`.
`GROUP BY`, `DISTINCT`, joins and `ORDER BY` took two such numbers for one, and `ceil(1 / 1e18)` was 0.

**Cause.** A quotient, a long product and the cast of a text or a float have 16 places, and were rounded before they were compared.

**Fix.** Where such a number decides something, `typing/unbounded/` traces it to where it was rounded, through views, joins, unions, groups, `min`, `max` and uncorrelated subqueries. It is
computed there a second time, with a scale for each value and with PostgreSQL's choice of places for a quotient, and is compared by a key. What is shown or stored is rounded as before.
Where the trace fails, a quotient in the condition of a write is refused if it is rounded onto a constant.

**Tests.** `all_digits.slt`, and the cases of D-85. Generated queries and writes over borderline numbers were also compared with PostgreSQL, before and after. Of 3,000, 618 were wrong before, and 120 still
are, in the places that are listed below. None that was right became wrong. In other runs, one write that had been right was refused.

**Cost.** Such comparisons, keys of groups and sorts, and `floor` and its like are computed row by row, in big integers and as texts. A scan does not prune by a comparison with a quotient, even a constant one, and
a filter on a view's quotient has no generic plan. A simple correlated subquery that compares such a number is unnested in Silt's own way. That refusal is new, and four in `plain_numeric.slt` are gone.

An independent review measured these over a million rows of `NUMERIC(12, 2)`. Each is the best of three runs on a busy machine, so the figures are rough.

| query | before | after |
|---|---|---|
| `WHERE a / b > 0.5`, directly or through a view | 20 to 50 ms | 1,200 to 1,600 ms |
| `ORDER BY a / b DESC LIMIT 3` | 150 ms | 4,000 ms |
| `WHERE id = 100 / 2.0`, or `id = $1::numeric` of a float, which now read every row | 10 ms | 240 to 290 ms |
| `EXCEPT` of 300 quotients, over only 40 rows | 140 ms | 7,000 ms |

It also found [D-100](d-100-rounded-constant-refuses-a-write.md), [D-101](d-101-ratio-differs-from-its-copy.md) and [D-102](d-102-long-arithmetic-is-not-cancelled.md). [D-103](d-103-pages-by-a-ratio-skip-a-row.md), which this fix caused too, is open.

**Attempts that failed.**

| attempt | what went wrong |
|---|---|
| Always part the groups of numbers that round alike. | Both groups then matched one rounded number. A join doubled its row, a scalar subquery failed with `21000`, and a table made by `SELECT DISTINCT` had one number twice. So groups stay merged in a statement that stores long numbers, or that still compares two rounded ones. |
| Put keys into the subqueries that DataFusion unnests. | `a / 2.0 IN (SELECT …)` in a select list was refused. |

Two more were rejected by reasoning alone. Comparing all the digits with a *stored* number would make `ratio = a / b` false for the row that it was computed from. Giving `q * n` the digits of a subquery's `q`
would make it differ from the same product wherever `q` cannot be traced.

**What is left** is D-23 and K-20. A stored `0.3` may have come from `0.3` or from `0.30000000000000004`. The table is the same either way, and PostgreSQL's answers to `text::numeric = v` differ. So no rule of
comparison is right for both, and refusing was [D-70](d-70-floats-of-a-feed-refused.md). [Keeping the two apart when they are stored](d-23-long-number-stored-as-a-short-one.md) failed too. That needs a stored type with a scale for each value. The SQL reference lists the other places that still see 16 places.
