# Everyday queries

**The problem.** On thirteen ordinary queries that are not the benchmark's tiles, Silt took 2.6 times DuckDB's CPU, by the geometric mean. The top three of each region sorted and spilled the whole table.

## The first rows of groups

| option | |
|---|---|
| DataFusion's `WindowTopN` | Not tried. It is off upstream, and it replaces the sort, so it cannot give up when memory is short. |
| A filter that only remembers each group's best keys | Not built. A table in order of time beats the last best with every row, so the latest row would drop nothing. |
| **Hold the candidates, and drop them as they are beaten** | Chosen. It compares 16 bytes of each key, and the sort, the window and the filter stay above it. So ties and a full memory only make it pass more rows. |

`DISTINCT ON` becomes such a window. `arg_max` was first DataFusion's `first_value`, which took 3.5 s of CPU for half a million groups, five times DuckDB's. It now has an accumulator of its own.

## Other changes, by what the profiles showed

| query | where the time went | change |
|---|---|---|
| `lag` for each customer | A microsecond or two for each window partition, and a heap that merged 150 slices | Ranks, `lag` and `lead` run a batch at a time. Rows in memory are sorted as 128-bit numbers. |
| JSON fields | A map of all the members was built for each `->` | A scan of the text finds the one member. |
| Quotients of decimals | Long division in 128 bits | A path for 64-bit operands. |
| `stddev` | The general merge of two sets, for each point | A path for one finite point. |
| Joins of large tables | Cache misses in the hash table | [An array](joins-that-spill.md#arrays-for-integer-keys) for sparser keys. |

## Measured

Milliseconds of CPU for three million sales on four cores of a busy machine: the median and the worst of three runs, with the engines in turn. Every answer equalled DuckDB's.
Both are dev builds. The later one had its allocator and planner unoptimised, which slows `text_search` and the JSON, and it also has the scan's masked sums, to which `money_sums` owes its gain.
Each change serves other queries, so a row shows its gain nearly alone. Only the sort and the one-pass window were not timed apart.

| query | before | after | DuckDB |
|---|---:|---:|---:|
| `top_per_group` | 2,767 / 2,995 | 205 / 210 | 1,705 |
| `json_fields` | 1,871 / 1,944 | 456 / 457 | 391 |
| `window_lag` | 3,310 / 3,681 | 1,251 / 1,255 | 1,169 |
| `large_join` | 661 / 691 | 520 / 522 | 510 |
| `anti_join` | 299 / 299 | 318 / 321 | 276 |
| `float_sums` | 196 / 210 | 152 / 180 | 59 |
| `money_ratio_filter` | 460 / 460 | 392 / 407 | 71 |
| `money_ratio_average` | 538 / 602 | 529 / 543 | 91 |
| `money_sums` | 65 / 65 | 26 / 28 | 73 |
| `percentiles` | 411 / 414 | 400 / 408 | 332 |
| `text_search` | 435 / 478 | 815 / 874 | 656 |
| `string_groups` | 1,365 / 1,485 | 1,386 / 1,464 | 1,121 |
| `distinct_strings` | 1,171 / 1,282 | 1,216 / 1,218 | 1,227 |
| **Geometric mean, over DuckDB's** | 1.87 | 1.19 | |
| The latest row of 300,000 customers, by `row_number` | 4,236 / 4,260 | 1,072 / 1,074 | 1,013 |
| The same, by `DISTINCT ON` | 4,082 / 4,260 | 987 / 1,121 | 1,878 |
| One column of it, by `arg_max` | | 1,037 / 1,038 | 482 |

The 2.6 at the top is for five million rows, where more spilled.

**What failed.** The quicker division gained only 2 to 15%. PostgreSQL's rule for a quotient's scale takes three divisions for each row, where DuckDB divides two floats. A comparison of a quotient could
be decided by floats for nearly all rows, which was not tried.

**What is left.** At five million rows on a node of 8 GiB, `distinct_strings` spills and takes 5.7 times DuckDB's CPU, because DataFusion's aggregate sorts what it spills. Dividing it by hash, as a join does, would mend that.

## Quotients, distinct texts and `ILIKE`

Milliseconds of CPU for four million sales on a node of 6 GiB, on three cores at a load of about 120. Each is the median and the worst of three alternating starts, and every answer equalled DuckDB's.
"Before" is a release build. "After" had assertions and overflow checks, and only its scan and functions were optimised, which is why the second row is slower with no change. Each change serves one row.

| query | change | before | after | DuckDB |
|---|---|---:|---:|---:|
| `money_ratio_filter` | Floats decide the comparison, unless the two nearly agree. | 435 / 441 | 107 / 125 | 91 |
| `money_ratio_average` | none | 551 / 615 | 690 / 731 | 114 |
| `distinct_strings` | [Spilled by hash](queries-that-finish.md#aggregates). | 8,498 / 8,752 | 3,488 / 3,784 | 1,709 |
| `text_search` | `lower` allocates nothing for a row. | 575 / 585 | 418 / 426 | 939 |

**The average still takes five times DuckDB's CPU.** Of its 130 ns a row, about 50 divide, 16 encode the quotient, and 30 decode and add it. Two quicker divisions were timed by themselves:

| division | ns a row | before |
|---|---:|---:|
| Two steps of 64 bits, and a table in place of the divisions for the scale | 49 | 55 |
| Floats for the scale and an estimate, and wrapping products for the rest. It is `numeric/narrow.rs` in the commit "Try dividing narrow decimals by floats". | 32 | 51 |

Neither was kept, since neither comes near three times. That would take the second inside a sum of quotients that never encodes them.

## Sums of quotients

A profile of `money_ratio_average` had half of its time in dividing and encoding, and a fifth in decoding and adding. A row at a time, the rule for the scale and a division of 128 bits cannot be made cheap. So three things changed:

- [A batch is divided in floats](../crates/sql/src/functions/numeric/division.rs), four rows to an instruction. With both operands moved to four groups of digits, every quotient has one of two shapes, and fused multiplications
  give exact remainders. It serves every `/` of exact numbers, and leaves operands of over 15 digits to integers.
- `sum` and `avg` of a quotient take the dividend and the divisor, and so encode nothing. Only the physical plan changes, and the partial states are the same.
- Adding to a sum no longer branches on which of the two has more places.

These are nanoseconds of CPU a row, for the kernels alone in an optimised program, at a load of about 90. Each is the median and the worst of three rounds, with 50 groups of uneven sizes, and all gave the same sums.

| | median | worst |
|---|---:|---:|
| before | 80.4 | 83.1 |
| the addition alone | 81.2 | 82.3 |
| the addition, and floats | 50.1 | 51.5 |
| the addition, and no encoding | 54.4 | 54.9 |
| **all three** | 23.4 | 23.7 |

The addition gains nothing by itself, and was not timed apart in the last row. Of 102 million random pairs of up to 20 digits, floats decided 67 million, and each had the digits and the scale that integers give.
`arithmetic.py` now totals such quotients too, and all of its 1,722 statements agreed with PostgreSQL.

Whole queries were then timed on three million sales, on two cores at a load of 220 to 300. Both builds are the tests' optimised one, with assertions. The figures are milliseconds of CPU: the median and the worst
of three alternating starts, each the median of three runs. DuckDB ran in turn with each, and a ratio is the median of the three. Every answer equalled DuckDB's.

| query | before | after | over DuckDB's, before | after |
|---|---:|---:|---:|---:|
| `money_ratio_average` | 439 / 466 | 175 / 187 | 4.96 | 2.03 |
| `float_sums`, the worst now | 130 / 135 | 143 / 151 | 2.10 | 2.17 |
| `distinct_strings` | 3,324 / 3,843 | 3,750 / 3,805 | 1.76 | 1.70 |
| `window_lag` | 1,476 / 1,692 | 1,490 / 1,495 | 1.28 | 1.27 |
| `percentiles` | 435 / 526 | 494 / 534 | 1.10 | 1.25 |
| `string_groups` | 1,748 / 2,107 | 2,064 / 2,066 | 1.34 | 1.16 |
| **The geometric mean of all thirteen** | | | 0.92 to 0.94 | 0.83 to 0.86 |
| `sum(100.0 * cost / nullif(price, 0))` | 399 / 433 | 182 / 184 | 4.88 | 2.30 |
| `avg(price / cost * 100)` by region | 543 / 583 | 381 / 420 | 5.89 | 3.89 |
| `stddev(weight)` with no groups, which now takes the path for one point | 76 / 87 | 36 / 39 | 1.90 | 0.85 |
| `count(DISTINCT lower(url))` | 1,604 / 2,178 | 2,024 / 2,184 | 0.87 | 1.05 |
| `count(DISTINCT url), max(upper(url))` | 1,914 / 1,938 | 3,499 / 3,696 | 0.90 | 1.75 |

Of the thirteen, only the first was changed, so the others show the noise. The seven that are not listed were at 1.01 or less. The worst ratio in any one start was 2.48.
The suite's own measure is time and not CPU, on ten million rows, with an export and a cold scan. That was not run.

**What it costs.** The last two rows are the price of [a distinct count that can spill](queries-that-finish.md#a-distinct-count-beside-a-function): where the set fitted, groups take a fifth more CPU, and nearly twice as much if each keeps an extreme text.

**Not built.** Floats a row at a time would need no wide instructions, but the table above this section has them at 32 ns. A kernel inside the scan would also save widening the operands, but would serve no query with a large join.
A quotient inside another expression, as in `avg(a / b * 100)`, is still encoded, and so still takes over three times DuckDB's CPU.

## An independent check

522 random queries of ranks, `lag`, `lead`, sorts, `DISTINCT ON` and `arg_max` were compared with PostgreSQL 15, on up to 150,000 rows. Their keys were of a dozen types, with nulls, ties, NaN, -0, infinities
and long common prefixes. Quotients, JSON members and variances were compared on 6,000 random rows. These changes gave no wrong answer.

- `arg_max(id, (cents, id))` got `0A000`, because its respelling had a `NULLS LAST`, which a row does not take. Null ranks are filtered out anyway, so that is gone.
- `' 0'::json #>> '{}'` drops the space, which PostgreSQL keeps. It did so before, and has since been mended.
