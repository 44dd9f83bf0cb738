# A scale for each value

## The problem

Plain `NUMERIC` was `NUMERIC(38,16)`, and so was every quotient and average. A stored `1.50` read back as `1.5000000000000000`, `1 / 1e18` showed zero,
and `NaN` or `1e22` would stop a feed. To compare such numbers rightly, the planner traced each one back to where it had been rounded, and computed
it a second time in big integers. One expression so had two values, and each repair of the trace made another answer wrong:
[K-20](bugs/k-20-edges-of-types.md), [D-23](bugs/d-23-long-number-stored-as-a-short-one.md) and [D-103](bugs/d-103-pages-by-a-ratio-skip-a-row.md) list the attempts.

## The form in a plan

DataFusion coerces, sorts, groups, joins and sends values by their Arrow type. So the question was which type it could get wrong least silently.

| form | why not, or why |
|---|---|
| `Decimal256` with a scale packed in | It has 76 digits, and DataFusion would add and cast the packed bits without complaint. |
| A struct of coefficient and scale | The planner takes every struct for a row, and Arrow would order by the fields. |
| Text, with a mark in the side table as `JSONB` has | The mark must be carried through every node, and where it is lost the value sorts as text. |
| Bytes of a binary coefficient, with a computed key | The quickest to decode. But wherever a key was forgotten, the order would be nonsense. |
| **Bytes that sort as the numbers do, followed by the scale** | Chosen. `min`, `max` and any forgotten sort are right. A forgotten key can only tell `1.5` from `1.50`. The key is the same bytes with the scale zeroed. |

None of the others was built. The Arrow type must be one that nothing else has, so that no side table is needed. The first choice was `LargeBinary`,
on the guess that DataFusion makes a `BinaryView` of bytes beside a text. Its source says the reverse: it makes a `LargeBinary`, which would then have been
read as a number. So the type is `BinaryView`, in which an ordinary value of 12 bytes also needs no buffer.

[Its bytes, blocks and files](plain-numeric-storage.md) have a page of their own.

## Decimals stay

Making every `NUMERIC` plain would have been simplest, and would have taken money off the scan's integer sums and off the choice of top groups.
Instead a `Decimal128` is a `NUMERIC` whose scale is known when the query is planned. It is allowed only where PostgreSQL's scale is the same in every
row and 38 digits are sure to do ([`numbers.rs`](../crates/syntax/src/numbers.rs)). The two forms then print alike, and the choice affects only speed.
`sum(bigint)` and `extract` are decimals by that rule, so the trace that found which integers were really `NUMERIC`s went too.

The rule makes `CASE WHEN paid THEN amount ELSE 0 END` plain, since PostgreSQL shows that zero as `0`. To keep `0.00` would have been a second value again.
But its sum is a common measure, and has the zero's scale only if every term is that zero. So it is planned as the sum of decimals and a count of the amounts
([`zero_sums.rs`](../crates/query/src/planner/typing/zero_sums.rs)).

A decimal column beside a plain constant, as in `price > (SELECT avg(price) …)`, was at first cast row by row, which no scan can prune by. The constant now becomes
the decimal halfway between the column's two neighbouring values ([`thresholds.rs`](../crates/query/src/planner/typing/thresholds.rs)).

## Where DataFusion had to be got round

It asks for types while it builds the plan, and has no common type for bytes and a number.

- Operators, `CASE`, `coalesce` and arrays have hooks or marks, and are cast as they are built.
- `VALUES` has no hook. A plain cell is shown to it as a decimal, and the casts are replaced afterwards.
- A recursive term is cast to the first term's types at once. So decimals in both terms are made plain, which also lets `balance * 1.05` gain places in each round.
  That first broke an integer in the recursive term, which Arrow cannot cast to bytes. It is now shown to DataFusion as a null.
- `RANGE` adds its offset in the key's Arrow type. A plain key is cast to a decimal of 20 places, and one that does not fit exactly is refused.
- It finds the type of a call by naming all that is below it, so a chain of calls takes cubic time to plan. Its type for a sum of decimals also gains a digit with each term,
  which made any sum of 30 terms plain. The digits are now counted from the terms, and a long plain sum is regrouped as a shallow tree.

| a sum of 200 terms, planned and run on one row | at first | now | by which change |
|---|---|---|---|
| `INT` columns, for comparison | 0.36 s | 0.52 s | neither |
| `NUMERIC(9,2)` columns | 4.7 s | 0.32 s | counting digits |
| plain columns | 7.1 s | 1.2 s | regrouping |
| quotients | 11.5 s | 2.8 s | regrouping |

Those are single runs of an unoptimised build on a busy machine. With 800 quotients it still takes over 20 s there.

## What it cost

The plans of Lanternfall's 16 tiles were compared with those of `0ea95f3a`, on one node and spread over two. They have the same operators, and one more cast above a distinct count.
A series of `INT`s is DataFusion's series of `BIGINT`s with a cast, so `ORDER BY` its value now sorts. A query that compares a parameter with `extract`,
and also passes it to `make_date`, could at first not be described: the guess from the `WHERE` was no longer an integer.

Of PostgreSQL 15.9's regression queries, 3,484 agree on `824be540`, against 3,374 on `0ea95f3a`, and none that agreed is refused. That run also found a wrong last digit
in a variance of numbers with 16,383 places, whose squares had been rounded. Such a variance is now refused. All 99 queries of TPC-DS are right at scale 0.1.
