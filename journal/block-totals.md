# Adding up a block by its own codes

## The problem

Counts and sums in few groups took 5 to 12 ns a row, where plain C loops on the same machine took 0.8 to 1.5. Each wanted row was
listed, then had each key recoded through a table, and then had each value added at full width. Every one of those passes
went through the list of rows, with a check of bounds.

## The options

A prototype read 26 million rows of a 32-bit value and an 8-bit key, on one core of a busy AMD EPYC. These are nanoseconds a row,
as the best of three, with 80% of the rows wanted and strips of 512 rows. Of the six groups, one has four rows in five.

| the wanted codes are packed with | a sum | 6 groups, compared in turn | 6 groups, one word each | 6 groups, four words each | 200 groups, four words each |
|---|---|---|---|---|---|
| AVX-512 | 0.26 | 0.85 | 1.74 | 0.79 | 0.98 |
| **AVX2** | **0.30** | 0.89 | 1.68 | **0.91** | **0.71** |
| a loop over the bits | 0.72 | 2.45 | 2.51 | 1.61 | 1.76 |

We expected AVX-512 to win clearly, and comparing with each group in turn to beat scattering for six groups. Neither did, since
memory and the additions set the pace. So there is one vector routine, in AVX2, and one way to group. Other processors, ARM
among them, get the loop over the bits.

A call's `FILTER`, and the nulls of a key or an argument, are each one more binary digit of the group. So they need no loops of their own.
We did not narrow values further by keeping their outliers apart, since that is a change to the form of every vector.

## What it gave

Each tile ran nine times on four query nodes, with reuse off, after 20 million orders and 50 s of the stream. These are milliseconds
of the query nodes' CPU, from one run each on a busy machine. The older binary had assertions on, which flatters the newer one. About 5 ms of each are [fixed costs](fixed-costs.md).

| tile | no filter, before | after | three filters in turn, before | after |
|---|---|---|---|---|
| `totals` of everything | 81 | 31 | 45 | 34 |
| `by_status` of everything | 113 | 51 | 52 | 34 |
| `timeline` of a week | 58 | 35 | 35 | 26 |
| `by_market` of a week | 76 | 41 | 36 | 28 |
| `top_games` of a week | 69 | 35 | 33 | 26 |
| `by_category` of a week | 72 | 48 | 33 | 31 |
| `refunds` of a week | 72 | 44 | 32 | 27 |
| `top_players` of a day, which has too many groups for this | 42 | 37 | 21 | 22 |

That is 1.5 ns a row for `totals` and 2.5 for `by_status`, with all else that the query does. The loops themselves are under half of
`by_status`. The rest is spread thinly over masks, look-ups in the cache, allocation and changes of thread.

`timeline` at first spent a fifth of its time searching a sorted block for the start of each hour. Each step divided, and missed the
processor's cache. The searches now compare with each hour's start, and take their steps together, which took the tile from 56 ms to 39.

## Top rows

`latest` now reads the newest chunks first, so that its threshold rules out the older ones. It went from 5.0 ms to 3.8, together with the fixed costs.
`one_player` seldom can stop early: most players have fewer orders in a week than its limit, so every row must be tested.

## Widening first

In a query of 200 groups, the loop that adds each row to its cell was a quarter of the CPU. For each row it also shifted the value, widened it and added the count, and the compiler had not unrolled it.
Now a strip's values are widened together, and the loop takes eight rows a turn. These are nanoseconds a row for those steps alone, with skewed groups, from three alternating runs on a busy machine.
No whole query was timed.

| groups | before | after |
|---|---|---|
| 1 | 0.09, 0.09, 0.09 | 0.10, 0.09, 0.09 |
| 6 | 1.13, 0.97, 0.77 | 0.75, 0.50, 0.52 |
| 200 | 0.83, 0.71, 0.72 | 0.47, 0.40, 0.48 |
| 2,000 | 1.08, 1.07, 1.07 | 0.69, 0.56, 0.55 |

Widening first made one group slower (0.14), so that case does not. Eight lanes in place of four helped only at six groups. Loading four cells before storing any gained less than unrolling.

## AVX-512

With AVX-512, one instruction packs sixteen wanted codes. That was tried, with the other loops compiled for it too. It was dropped, because it gained up to 15% on some queries and lost 10% on another. Its code is in the commit "Scan with AVX-512 where the processor has it".
These are milliseconds of CPU for 8 million rows, measured in the same way.

| | AVX2 | AVX-512 |
|---|---|---|
| A sum of a sixth of the rows | 7.2, 7.2, 7.2 | 5.7, 6.5, 6.3 |
| Five sixths in 200 groups | 22.4, 19.7, 19.2 | 19.3, 19.5, 18.9 |
| Two filters and seven groups | 13.7, 13.1, 14.0 | 15.6, 13.7, 15.4 |
| A count of one rare value | 4.5, 4.2, 4.2 | 3.9, 3.5, 4.1 |

A first comparison showed no difference at all. A profile then showed that its switch had not worked, and both sides had used AVX-512.
