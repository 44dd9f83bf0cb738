# Everyday queries under a stream

[`visits`](../docs/benchmark.md#a-second-workload) had no percentiles, windows, funnels or JSON. Its analysts waited for each answer, so a slow cluster was simply asked less.

- **Queries now arrive at a rate,** and a wait runs from when its query was due. One that never gets a connection counts as endless.
- **The new kinds are of one site,** as a site's owner would ask them, and busy sites are asked about more. The eight older kinds were left as they were.
- **Eight sources share the stream,** since one connection would have had to send over 60 MB a second. A snapshot is then eight numbers, and the checker also finds two that are not in one order.
- **The checker replays the stream.** It used to make the whole table from the seed for each answer, which would be over 200 billion rows for the 9,000 answers of `full`.
  Checking a sample was the other way, but a wrong answer under a stream is likely to be rare.
- **Visitors keep to a site.** Otherwise few would have come back to one, and cohorts and sessions would have had nothing to find.

## The first run

It was `--size quick --measure 30 --queries 5`, of `e44c38e6`, optimised with assertions on. The cluster had six cores of a machine whose load average was about 190. The stream held 30,000 changes a second, and all 204 answers were right.
Each kind was timed only ten times.

| kind | median, ms | worst, ms |
|---|---|---|
| `devices` | 329 | 4,434 |
| `latest-by-distinct` | 291 | 3,206 |
| `funnel` | 557 | 3,065 |
| `latest-by-rank` | 261 | 2,221 |
| `cohorts` | 310 | 2,022 |
| `sessions` | 119 | 1,677 |
| `top-urls` | 191 | 984 |
| `percentiles` | 23 | 253 |
| `reach` | 44 | 104 |

We had expected `top-urls`, which groups the whole table by a long text, to be the slowest. Six kinds that read at most a sixth of the rows were slower.
