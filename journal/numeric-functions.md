# Computing with plain `NUMERIC`

## The problem

[Plain `NUMERIC`](plain-numeric.md) became bytes with a scale for each value. Every operator, function and aggregate had to take it and give
PostgreSQL's digits, without slowing the sums of the dashboards. Before, `a / b > 0.5` was computed in big integers that were passed as text,
and took a hundred times as long as in floats.

## The figures

A million folded rows, one query node with one thread, no reuse of aggregates, `opt-level = 2`. `a` and `b` are plain `NUMERIC`s with two places,
`m` has none, one or two, `d` and `e` are `NUMERIC(12,2)`s, `x` and `y` floats, `q` an `INT` and `n` a `BIGINT`. The 50 groups of `g` and the 200,000 of `k` are very uneven.
The two binaries were asked alternately, five times in each of three runs, and their answers compared. A figure is the best time in ms, with the worst in brackets.
The load on 32 cores was 37 in the first run, and 30 to 190 in the two later ones, so only large differences mean anything.

| query | first run: `0ea95f3a` | first kernels | later runs: `0ea95f3a` | with pairs |
|---|---|---|---|---|
| `WHERE a / b > 0.5` | 1,506 (1,831) | 170 (191) | 1,896 (2,628) | 126 (174) |
| `WHERE d / e > 0.5` | 1,159 (1,434) | 137 (161) | 1,395 (2,378) | 84 (122) |
| `WHERE x / y > 0.5` | 15.0 (19) | 13.6 (15) | 15.7 (24) | 19.8 (29) |
| `sum(a)` | 7.6 (11) | 5.6 (7) | 9.4 (18) | 5.6 (13) |
| `sum(m)` | 8.3 (11) | 5.8 (7) | 8.5 (28) | 5.6 (11) |
| `sum(d)` | 6.0 (7) | 5.3 (8) | 5.7 (11) | 5.6 (10) |
| `sum(n)` | 6.2 (8) | 5.4 (7) | 5.0 (14) | 5.9 (11) |
| `avg(a)` | 7.4 (11) | 5.4 (9) | 10.5 (21) | 5.5 (22) |
| `avg(n)` | 5.3 (6) | 5.4 (7) | 4.8 (10) | 7.1 (17) |
| `sum(a), avg(a) GROUP BY g` | 17.7 (24) | 8.0 (13) | 19.2 (32) | 9.4 (24) |
| `sum(m), avg(m) GROUP BY g` | 13.4 (18) | 10.1 (13) | 15.9 (37) | 11.5 (24) |
| `sum(d), avg(d) GROUP BY g` | 7.4 (9) | 7.3 (12) | 8.7 (19) | 8.5 (16) |
| `sum(n), avg(n) GROUP BY g` | 8.3 (13) | 7.3 (9) | 8.6 (20) | 7.3 (19) |
| `sum(a * q) WHERE b > 500` | 15.5 (20) | 5.3 (7) | 18.5 (34) | 7.5 (18) |
| `sum(a / b)` | 29 (38) | 184 (224) | 29 (60) | 136 (201) |
| `sum(round(a, 1))` | 36 (44) | 140 (156) | 49 (88) | 91 (261) |
| `sum(round(d, 1))` | 32 (52) | 97 (126) | 39 (97) | 28 (80) |
| `stddev(n) GROUP BY g` | 44 (51) | 45 (68) | 52 (70) | 19.3 (39) |
| `min(a), max(a)` | 8.2 (10) | 23 (39) | 7.9 (18) | 6.5 (13) |
| `sum(n) GROUP BY k`, top 10 | 14.2 (20) | 12.8 (19) | 14.6 (39) | 13.8 (28) |
| `sum(a) GROUP BY k`, top 10 | 26 (46) | 30 (43) | 33 (52) | 29 (59) |
| `avg(n) GROUP BY k`, top 10 | 17.2 (19) | 26 (36) | 19.9 (64) | 25 (54) |
| `extract(hour from at), count(*) GROUP BY 1` | 13.4 (21) | 14.3 (19) | 16.4 (37) | 19.1 (47) |
| `date_part('hour', at), count(*) GROUP BY 1` | 12.4 (20) | 14.0 (20) | 21 (30) | 18.2 (33) |
| `sum(sqrt(a)) WHERE id <= 10000` | 13.1 (16) | 4.6 (6) | 16.4 (31) | 6.3 (18) |
| `sum(ln(a)) WHERE id <= 10000` | 533 (625) | 455 (547) | 702 (1,054) | 485 (757) |
| `sum(a) WHERE id <= 100` | 3.1 (4) | 2.4 (4) | 3.2 (8) | 3.1 (7) |

A quotient is still about four times as slow in a sum as it was when it had a fixed 16 places, and `round` of a plain column about twice. Each step decodes its
operands and encodes its result, and a quotient needs three divisions, two of them only to choose its scale. Computing a whole expression between one
decoding and one encoding, straight from the scan's codes, was not tried. The later runs are of `824be540`, before the scan's own encoding was packed too.

## Sums add codes

A block of money is integers at one scale, so the fused scan adds its codes as it does a decimal's. Two things differ
([`plain_term.rs`](../crates/scan/src/fused/plain_term.rs)).

- **The next block may have another scale.** To start a new array of groups at each change would have been simplest, but blocks that alternate would
  then end up hashed. So totals are held at the greatest scale so far, and multiplied once if it rises.
- **A sum shows the most places that any of its values shows,** which differs from group to group. So each bucket has a byte for that. It is kept
  even where all values show the same, because an accumulator does not know which of its buckets are still empty when that ends.

The old plain column had 16 places, so an amount above 922 did not fit 64 bits, and was never added as codes. That is why these sums gained.
A block with a `NaN` or a very long number goes to the ordinary accumulator. The choice of top groups compares plain sums as integers at 18 places, and
sends every group if one does not fit.

Sums of plain `NUMERIC`s are not [reused](../crates/scan/src/fused/reuse/measures.rs) from one query to the next, as those of the old type were. Taking back a
dead row cannot take back its places, or a `NaN`. A window's frame has the same trouble, and counts its values of each scale.

## Pairs, not values

The first kernels called `Numeric`'s methods for each row. The guess was that 128-bit division would dominate. A profile gave it under a tenth:
the time went on moving `Result<Numeric>`s through memory. These are ns a row for decoding two operands, computing and encoding, in a loop over 8,192 rows
on the same busy machine:

| | add | divide |
|---|---|---|
| `Numeric`s, with their bytes in arrays | 63 | 102 |
| pairs of coefficient and scale, with their bytes in arrays | 38 | 71 |
| `Numeric`s, with their bytes packed in an integer | 45 | 84 |
| **pairs, with their bytes packed in an integer** | 19 | 50 |

So a kernel tries a whole batch as [pairs](../crates/core/src/numeric/small.rs), and does it again as `Numeric`s if any row needs more. `Numeric` calls the same
functions, so the arithmetic is written once.

## Powers and logarithms

The places of a result are part of its text, and PostgreSQL chooses them from rough estimates in base 10,000. Those estimates are made in the same way here,
even where they are rounded to eight digits: `power(100, 1.5)` lies exactly on a boundary. The value is then computed by a library in binary floats, except that
roots and short whole powers use integers.

A binary float does not hold a result that lies exactly halfway, so it is first rounded to more places. Ten more were too few:
`power(1.0000000000000001, 0.5)` has fifteen nines after its 4, and was rounded up. Now there are twenty.

## Variances

Those of integers and decimals were floats. They are now formulas over exact sums of the values and of their squares, as in PostgreSQL, so they no longer
depend on how the rows were divided among nodes.

## How it is checked

[`arithmetic.py`](../tests/differential/arithmetic.py) compares random expressions with PostgreSQL as text. The edge cases used to allow a `NUMERIC` to differ
in its last place and in its zeros, and now allow nothing. That found the rounding above, and that `greatest(0, 0.0000)` must give the first of its equal arguments.
