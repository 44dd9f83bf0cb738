# How a plain `NUMERIC` is held

## The problem

[A scale for each value](plain-numeric.md) needs a form in rows, keys, vectors and files. Most such columns hold money, and the scan sums
money by adding narrow codes. That must survive a `NaN`, or one number of a thousand digits, in the same block.

## The bytes of one number

They must sort as the numbers do, and the part that does so must not depend on the scale. So the digits are aligned on the first that is not zero.

| groups of digits | why not, or why |
|---|---|
| PostgreSQL's, of 4 digits | Each group costs a division, in both directions. |
| 18 digits in 8 bytes | A quotient has up to 21 digits, so most would need a second group, and would leave Arrow's view for a buffer. |
| **23 digits in 10 bytes** | With a byte for the sign and magnitude and one for the scale, that is the 12 bytes of a view. Only this one was built. |

Encoding is one multiplication by a power of ten. Decoding undoes it with a shift and a multiplication by the inverse of a power of five, since the division is exact.

A vector of codes has no bytes to lend, so a value could not be one more kind of `Datum::Bytes`, as an interval is. It has a class of its own, whose short values are passed by value.
Its codes also have their own variant of `Values`. The fused scan takes any `Values::Ints` for the values themselves, and would have compared codes of different scales.

## A block

It has integers at one scale, the shown scales if they differ, and a sorted list of exceptions. Taking the highest scale of the block would let one `1e-17` push
every amount out of 64 bits. So each row votes for the scales at which it fits, and the lowest with the most votes is taken.

## A base file

Parquet's decimal has one scale for the whole file, and the schema is fixed before the first block is seen.

1. **Text,** as for an interval. It was built first, and is in the history up to the commit "Write a plain NUMERIC to Parquet as integers and scales".
   Other engines read it most easily, but every fold prints each number and every cold read parses it.
2. **A group of three columns:** the coefficient, the scale, and a text for what has neither. Chosen. It needs the footer and the page directory to know of
   columns with several leaves. Their pages do not line up, so a look-up by key reads the column's whole block, about 180 KB of money, and not a quarter of it.

Bytes a row, for a block of 65,536 amounts below 10,000.00 in random order ([`numeric_forms.rs`](../crates/part/examples/numeric_forms.rs)):

| column | in a vector | in a file | in a file, as text |
|---|---|---|---|
| `NUMERIC(12,2)` | 4.0 | 5.0 | |
| `NUMERIC(38,16)`, which plain `NUMERIC` was | 16.0 | 9.3 | |
| plain, always two places | 4.0 | 2.7 | 6.1 |
| plain, with no zeros at the end | 5.0 | 2.9 | 6.2 |
| plain, 1% `NaN` | 4.2 | 2.8 | 6.1 |
| plain, quotients of 17 to 21 digits | 16.0 | 8.4 | 8.2 |

A plain column is smaller in a file than `NUMERIC(12,2)`, which was not expected. Its coefficients are bit-packed as integers are, while a decimal still goes through the library's writer.
The same would serve decimals, and has not been tried.

`1e131071` has 15 bytes, and a text of 131,072 characters. A block of such numbers would pass the 2 GiB of a vector on its way to a file. So a text that is far
longer than its number's bytes is replaced by those bytes in hexadecimal.

## Speed

The machine was busy, with a load of about 40 on 32 cores. Everything was built at the level of the tests, with assertions on.

Nanoseconds a row for the same block, as the range of the medians of three alternating runs:

| column | build from values | reorder | write to a file | read from a file | to Arrow |
|---|---|---|---|---|---|
| `NUMERIC(12,2)` | 3.8 to 4.0 | 1.8 to 2.0 | 24 | 4.3 to 4.6 | 0.5 to 0.6 |
| `NUMERIC(38,16)` | 2.7 to 4.6 | 4.9 to 6.6 | 110 to 123 | 4.7 to 6.0 | 0.6 to 0.8 |
| plain, always two places | 20 to 22 | 3.7 to 6.1 | 11 to 14 | 3.8 to 4.4 | 10 to 11 |
| the same, stored as text | | | 47 to 71 | 32 to 43 | |
| plain, with no zeros at the end | 30 to 38 | 14 to 20 | 15 to 20 | 13 to 17 | 10 to 11 |
| plain, 1% `NaN` | 30 to 36 | 23 to 36 | 31 to 49 | 15 to 21 | 24 to 28 |
| plain, quotients | 41 to 44 | 40 to 53 | 107 to 128 | 53 to 56 | 19 to 20 |

One multiplication should take about 2 ns, so the first and the last column are far from their limit. Keeping the 12 bytes in an integer, and not in an array that is
written in pieces and read whole, then took the way to Arrow from 10.5 to 6.5 ns. It did nothing for building, which is 2% of a `COPY`, and was left.
Exceptions cost a binary search for each row.

The nodes' processor time in nanoseconds a row, for 5 million such amounts on one query node, before that change. These are the best and the worst of three alternating runs, with counts and sums checked:

| statement | `NUMERIC(12,2)` | `NUMERIC(38,16)` | plain |
|---|---|---|---|
| `COPY FROM STDIN` | 970 to 1,050 | 950 to 1,130 | 960 to 1,230 |
| `CHECKPOINT` | 325 to 379 | 366 to 413 | 268 to 333 |
| `sum`, with an empty cache and a local store | 18 to 121 | 25 to 27 | 14 to 17 |
| `sum`, cached | 2.7 to 3.1 | 5.4 to 6.6 | 2.9 to 3.0 |
| `count(*) WHERE v > 5000` | 3.0 to 4.4 | 7.6 to 7.8 | 2.9 to 3.3 |
| `COPY TO STDOUT` | 90 to 96 | 117 to 129 | 172 to 196 |

Inserting one row and reading it back took 10 to 13 ms with each type. `NUMERIC(p,s)` is now read and printed by the same code as a plain number. Against `0ea95f3a`, its `COPY TO`
went from between 112 and 124 ns to between 81 and 95, and its `COPY FROM` from between 1,150 and 1,250 to between 910 and 1,100.

## Changing a column's type

The first version rewrote the table, because widening at once would have given a wrong answer. A part that was written as `INT`, in a column that then became `NUMERIC(12,2)`
and then plain, would show `10`, or `10.00` if a fold had rewritten it in between. But a rewrite is one transaction, and is refused for a table with versions, while this is the upgrade step
for every old column. So the column now keeps the scale that it had last, and all its older values show that one.

## What the tests found

`ON CONFLICT DO UPDATE` replaced a stored key `1.0` by the proposed `1.000`, where PostgreSQL keeps it. The key now stays, as a float's zero does. It costs such a
statement the path of a plain upsert, if it sets every other column: it becomes a partial update, which looks up the stored row.
