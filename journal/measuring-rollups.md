# Measuring what rollups gain

**The problem.** `calm` was the only run in which rows changed at their real pace. It asked 5 of the 40 tiles, all of them plain counts and sums, and
compared two halves of one run. So it could pass while most dashboards still scanned a week, and it said nothing of how cost follows size.

**What replaced it.** [`slope`, `model` and `viewers`](../docs/benchmark.md#the-real-size-in-proportion). These were the choices in building them.

- **Both sizes of `slope` cannot have the same stream, the real pace and 17 days of orders,** since any two of those fix the third. The days and the stream were
  kept, so each window covers the same share of the table, and upkeep is the same. Business time therefore runs four times as fast in the smaller one.
- **`slope` asks its dashboards in turn, and not at random.** A dashboard's cost varies many times over with its filter, and the figure is a difference of two runs.
  Random arrivals would have given the two a different mix.
- **The stream's own CPU is measured in the same cluster,** before any view exists. A second cluster would have doubled the load's time.
- **A viewer's checked tile is the same prepared statement as the others,** inside a transaction that has read `progress`. Sent as text, it might have been planned in another way.
- **The nodes of `model` are pinned before they start,** since a node sizes its threads by the cores that it may use.
