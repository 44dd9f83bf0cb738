# A cache with no LSNs in it

**The problem.** Under a live stream no two queries have the same snapshot, and deaths scatter, so nearly every part
looks different to each of them. A cache keyed by snapshot would never hit. And fifty queries at once must not fetch
the delta fifty times.

## Growing things

A chunk's columns and a part's tombstones only grow, so a snapshot of one is a length. What remained was how queries
that want different lengths share a fetch. The options were weighed on paper.

| option | against |
|---|---|
| Each query fetches what it lacks | Duplicates grow with the time a fetch takes, which is when they hurt most. |
| A lock on each part, held over the fetch | Queries queue behind each other's round trips. With one replica paused, each in turn waits for its hedge. |
| Claim only what is neither held nor on its way, fetch that at once, and join it on when the rest arrives | More code. |

We took the third (`reader/prefixes.rs`). The cache promises that a key always means the same value, so the length is
in the key, and a small side table says which length is there.

An open chunk is extended by `Vector::concat`, which re-codes the whole column: up to 65,536 rows for a tail of ten.
Fixed pages of a few thousand rows would avoid that, at the price of more and smaller blocks. It has not been measured.

## Masks

Each block has a plain bitset, 8 KB, kept at the highest count seen, with the tombstones in order beside it. Any other
count flips the difference in a copy of the blocks that it touches. Every flip must change its bit, which checks the
dead count without counting. A Roaring bitmap was not kept in memory: the scan wants words to loop over, and 220 million
rows are only 27 MB of them.

A published bitmap has no order, so it cannot be wound back. A snapshot older than the bitmap that a node started from
builds its own masks, and they are not cached. It takes a cold node, a fold and an old snapshot all at once.

Both this and `concat` were changed later: see [the tail](the-tail.md).

## What it costs

Ten million rows in 16 files (399 MB), a tenth of them dead; four query nodes, just killed and started again; the
emulator's default latency; a machine with a load average near 60 on 32 cores. One run each, timed by `psql`, with
requests from `/_emulator/stats`.

| query | time | GETs | read |
|---|---|---|---|
| `SELECT c, sum(a), sum(b) … GROUP BY c`, cold | 407 ms | 264 | 47 MB |
| the same again | 70 ms | 0 | 0 |
| `SELECT * … WHERE k = …` | 167 ms | 2 | 2.6 MB |

The last row is the weak one. A look-up decodes and caches a whole block of every column for one row.

With folding off, `silt bench --run big-delta --orders 5000000 --rate 150000 --tables 50 --sources 100` ran the usual
dashboards throughout, and five rounds of 50 full scans. Delta nodes had by then sent four readers 833 MB, for a delta
of 751 MB. That is under twice, but more than the few scanned columns explain. Likely causes, not measured: a table is
read by every node until it has two million rows, and a look-up fetches every column of its chunk.

## Wrong at first

- Read-ahead was `buffered(8)` over lazy futures. `buffered` polls no further once the next result is ready, so later
  reads did not start until the scan had caught up with them. Found by reading, not by measuring. Each read now starts
  when it is queued.
- A small file is cached whole with its footer. If those bytes were damaged past the footer, every later query would
  have failed on the cached copy. Writing the test for damaged files showed it; a failed decode now drops the footer.
