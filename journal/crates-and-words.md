# A crate for each idea, and the field's own words

## The problem

The `query` crate held five ideas, and its modules imported each other in a circle. The transaction manager was a folder
of the PostgreSQL server, where a change feed or another protocol could not use it. The code also had a private language,
with words such as *steward*, *ledger* and *sieve* for things that already have names, and `Share` and `Piece` were five
types each. Every new feature would have made all of this dearer to change.

## What was done

| step | how | why in that way |
|---|---|---|
| Move the files into `sql`, `scan`, `query`, `txn` and `postgres` | One script, in one commit | A script could be rehearsed beforehand, and then run on the latest code in a minute. |
| Rename, and write out what was dense | One crate at a time, public names first | A public name touches every crate, so those changes conflict unless they are quick. |
| Keep it so | [`tests/repository/`](../tests/repository) fails on a circle of imports or a dead link | It caught a new circle in `part` within the hour. |

The [format records](format-versions.md) were written first, and compare structure and not names. So they showed that the
renames changed no stored byte. The methods of RPCs keep their old names, because those are part of a format.

## What did not fit the layout

- `JoinOutputExec` belongs with joins, but the fused operators must recognise it. So it is in `scan`.
- A function counts its memory against its query. So that accounting is in `sql`, below the engine that sets it up.
- Two places still decide what to stage, through the one `Stager`. The transaction manager stages a large write so that
  it is never in memory whole. The log's client stages whatever still does not fit in one entry.
- Transactions and delta nodes each have their own spill files. The first has one open file that only grows, and the
  second has thousands that are opened for each read.

## That nothing was lost

All 16 planted bugs were caught afterwards. The speed was compared with
`silt bench --size quick --warm-up 20 --measure 50`, in alternating runs on an idle machine, with new seeds. Old is `1ec471a`. New is
`c1f6626`, which has Silt's own functions for numbers, text and time, and the new layout of crates. It does not yet have rosters,
hedging or the memory limit. Every run counted. Each has only about 250 dashboards, so its p99 is nearly its worst.

| in order | dashboard p50 / p99 | acknowledgment p50 / p99 | query CPU for a dashboard, ms | GiB | load, rows a second |
|---|---|---|---|---|---|
| old | 89 / 818 | 20 / 44 | 989 | 24.9 | 1,064,000 |
| new | 90 / 242 | 20 / 46 | 932 | 23.9 | 1,198,000 |
| old | 86 / 276 | 18 / 39 | 913 | 22.7 | 1,182,000 |
| new | 85 / 350 | 19 / 45 | 929 | 23.4 | 1,144,000 |
| old | 89 / 254 | 18 / 41 | 896 | 23.2 | 1,191,000 |
| new | 92 / 258 | 20 / 44 | 940 | 23.5 | 1,084,000 |

The dashboards are as fast as before. Acknowledgments may be a tenth slower at p99, which three runs cannot settle.

## Wrong guesses

Splitting `query` was expected to shorten the build. It still takes about four minutes to optimise on its own, on three or
four cores, and everything above it waits. We have not found which of its code is so slow to compile.
