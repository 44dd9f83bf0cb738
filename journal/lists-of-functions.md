# Lists of functions, and edge values

## The problem

Silt registered all of DataFusion's functions, and fixed each difference from PostgreSQL when someone met it. An
independent run of PostgreSQL's regression queries then found 91 undocumented differences, and 51 guesses at edge values
found seven more. Most had one cause: DataFusion has a function under PostgreSQL's name with another meaning. Its `gcd`
works in 64 bits, its `power` in floats, and its `ln(0)` is `-Infinity`. Nobody had ever decided that Silt should have
those functions, so nobody had checked them.

## What was chosen

Nothing is reachable unless it is on [a list](../crates/sql/src/functions/lists/mod.rs), and everything listed as
PostgreSQL's is [compared with a real PostgreSQL](../tests/differential/edges/README.md) by `make test`. The comparison reads the
lists from the running server, so an entry without a case fails it.

These were the choices. They were settled by reasoning, not by measurement.

| question | chosen | not chosen, and why |
|---|---|---|
| How is a signature chosen? | By PostgreSQL's rules, over PostgreSQL's types. | DataFusion's signatures take `1` for a `BIGINT` and `'1'` for text, which is how `1 << 33` and `to_hex(-1)` went wrong. |
| When? | Once, before DataFusion's coercion. | Whenever DataFusion asks for a type: after constants are folded, `1::bigint` looks like the literal `1`. |
| How are internal functions hidden? | Names are checked in the syntax tree, before the planner adds calls. | Leaving them out of the registry: workers find functions there. |
| Do operators become functions? | Comparisons and arithmetic stay DataFusion's, and only their operands are checked. | Scans, joins and the optimiser recognise those operators, and would not recognise calls. |
| What is the truth? | A PostgreSQL that the test starts. | Recorded answers: 100,000 cases cannot be reviewed, and a new function would need a recording step. |
| `power`, `sqrt`, `exp`, `ln` and `log` of a decimal | A library's binary floats of 192 bits, rounded once. | `f64` has 16 digits, and a result has up to 38. The price is speed, which has not been measured. |

A decimal column has one scale, so a power has 16 places and room for 22 digits before the point. That would have made
`exp(-32.999)` a number of two digits, and `10.0 ^ 30` an error. So when the arguments are literals, the result is
computed while planning and gets the scale that its size calls for.

## What it found

On its first run, with only casts and a few operators, the comparison had 15,286 cases and 398 differences. One was that
`16777216::real::numeric` is 16777200 in PostgreSQL, which keeps six digits of a `REAL`.

In the regression files for numbers and booleans, 422 queries agreed, 2 differed and 28 were answered where PostgreSQL
fails. With Silt's own functions 463 agree and none differs. One is still answered, by the documented overflow of floats
(`tests/differential/regress.py --files boolean int2 int4 int8 float4 float8 numeric numerology uuid expressions`).

Once every family had been through it, the comparison had 174,851 cases, and took 31 s on a busy machine of 32 cores with
an unoptimised build. Of those, 161,380 agree, 9,793 fail on both sides, 3,502 are documented differences and 176 are
refused. Of all 5,618 regression queries 3,030 agree, where 2,006 did, and 14 have
[an accepted difference](../tests/differential/regress-accepted.txt). Silt refuses 1,558, both fail on 705, and 311 read tables that
Silt cannot hold.

PostgreSQL 15 is itself wrong in one place: `width_bucket` puts a value that is just inside a huge range outside it.
Silt does not follow it, and the cases avoid such values.

## What went wrong

- Checking names first broke psql's `\d`. Its queries of catalogs that are always empty name functions that Silt lacks,
  and had never been planned. They are now emptied before the check.
- PostgreSQL's rules refuse `repeat('x', n)` if `n` is a `BIGINT`, and in Silt the values of `generate_series` are. So a
  `BIGINT` is taken for an `INT` when nothing else fits. For the same reason a float is taken for a `NUMERIC`: the first
  version refused `round(stddev(x), 2)`.
- We blamed DataFusion for `nullif` dropping the sign of `-0`. It was our own planner, which added 0 to compare floats.
