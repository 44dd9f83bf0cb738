# Filters, joins and groups inside the scan

## The problem

At the [baseline](baseline.md) the query nodes used 15.8 cores and still drowned: no dashboard finished after the second
minute. Their profile was widening narrow codes into Arrow (`Vec::from_iter` and `Map::fold`, 4.3 cores), allocating for
it, and then filtering and hashing what had been widened.

## Options

| option | for | against |
|---|---|---|
| Our own expressions and accumulators, over codes | The fastest: an earlier prototype did 320 to 540 million rows a second on one core. | Every function, cast and overflow rule is written twice, and whatever is not written falls off a cliff. |
| Dictionary arrays through DataFusion's operators | No operator of ours. | Measured before the project began as no better than string views. |
| Ours only for choosing rows and numbering groups | Any expression and any aggregate works, and means exactly what it does elsewhere. | Arguments are still widened, and accumulators are DataFusion's general ones. |

Only the third was built. Two observations make it general:

- A predicate of one column can be put to the *dictionary* by DataFusion itself, so `LIKE`, `IN` and any function of one
  column become a table of passing codes.
- Rows with equal codes have equal keys, whatever the keys compute. So DataFusion evaluates and hashes one row for each
  combination of codes in a block, and the rest look their group up.

A join on a small table's integer key gives each row a row number, and that table's columns then have codes like any
other. Aggregating below the join was the alternative. It gains nothing for a million players, of whom a day has most.

**It is decided when the plan runs.** The operator stands above the ordinary ones and reads them on the worker. So no
expression of ours has to be serialised, a stage boundary in the wrong place only makes it step aside, and
`SET silt.fuse = off` is an oracle. The randomised test found no wrong answer. It did find that DataFusion copies a
predicate across a join and can divide by a zero there, with or without this.

## What it gave

`silt bench --size quick` on 32 idle cores, one run each. **These are not alternating runs, and not of this change
alone:** the second also has cheaper probes in the delta and the fix for pins that outlived their queries, and it ran for
30 + 90 s with `--reuse off`, against 60 + 180 s.

| | baseline | `acb3a6e` |
|---|---|---|
| Dashboard p50, p99 | infinite | 275 ms, 1,445 ms |
| Query nodes | 15.8 cores, 30.1 GiB | 9.6 cores, 16.8 GiB |
| Delta nodes | 6.6 cores, 30.3 GiB | 6.6 cores, 11.7 GiB |
| Acknowledgment p99 | 298 ms | 151 ms |

A run of full length at `b0eb65b` (`--size quick --seed 3 --reuse off`, idle machine) was a little worse: p50 278 ms and
**p99 1,617 ms**, with the stream held, every answer right and 31.4 GiB. Every kind of tile but the two lookups had a p99
over 990 ms, even an hour's, so the tail is shared and not one tile's. The query nodes reached 32 GiB afterwards, while
the checker read every row back.

## Small things, and wrong guesses

**AVX2 was slower.** We expected the comparisons to gain from it, and built a dispatcher. A loop over one block, best of
300, in ns a row:

| | plain x86-64 | AVX2 | plain, one wrapping comparison |
|---|---|---|---|
| a range of 1-byte codes | 0.094 | 0.238 | 0.082 |
| a range of 8-byte codes | 0.776 | 0.496 | 0.488 |
| a mask into row numbers | 0.187 | 0.192 | |

Testing `code - low <= width` once gave all the gain with no unsafe code, so the dispatcher went.

**Compression between query nodes was not the floor.** On an 8-core VM at one dashboard a second, even an hour's totals
took about 60 ms. The network threads' profile showed LZ4 and zeroed allocations, so we turned compression of shuffled
rows off. The tile then took 57 ms, and the query nodes 0.82 cores against 0.84. The LZ4 was mostly the gateway's. We
left it off, having seen no cost on loopback; on a real network that is untested.

Scans that are summed also get a partition for each two million rows, not each half million. That was not measured alone.

## Where the time is now

- **Waiting, we think for cores.** A tile on a tiny table takes 119 ms at the median under the full load, and an hour's
  168 ms, against 262 ms for a week's. We suspected a fixed wait for the log or the delta. But delta nodes answer 94% of
  reads at once, and with the same stream and analysts over only 10 million orders, on another machine, a snapshot took
  1 ms, a tiny table 5 ms and a dashboard 60 to 76 ms. The full run keeps 18.5 of its 24 cores busy on average, and a
  dashboard is a burst. Some tiny tables are also cold, which is one trip to the store.
- **Spreading** a query costs about 25 ms of CPU on a slow VM, with a flat profile: threads waking, HTTP/2, planning.
- **Widening arguments** (0.85 cores), and hashing for a million players (0.55 and its tables).
- **The tail** is a few seconds in which everything is slow: 1,035 ms at the median in one 5 s period. We have not shown
  whether the burst of 50 tiles, a fold or a split is the cause.

Next: free cores, since the delta's 6.6 are more than the scans' 6.3; sum narrow codes without widening them; give
many-grouped integer keys an array of their own; and let short tiles overtake long ones.

The scan's part of that is in [sums straight from the codes](sums-on-codes.md), which also takes back the finding on AVX2.
