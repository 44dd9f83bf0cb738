# Checking every answer

## The problem

A `quick` run asks 10,000 tiles, and `full` 72,000. Each claims its own snapshot, a sequence number for each of 800
sources, of a table of 100 to 220 million rows. The definition allows `quick` to check only a tenth. We wanted all of them,
in less time than the run takes, and with a driver that leaves the machine to the cluster.

## The generator keeps no state

The obvious generator keeps a queue of each order's future updates. For a week of open orders that is 40 million entries,
which have to be built before the first transaction, and again wherever the stream is replayed.

Drawing each order's delays from its id needs no queue, but cannot be inverted: it does not say which orders are due now.
So delays belong to *slots* instead. Ids are dealt into a cycle of 65,536 slots, and "paid in this tick" is one range of ids
for each slot. A source has about 80 slots, so a transaction costs 400 range tests and no memory. There are still 65,536
different delays for each stage, so deaths scatter over the week as they should.

Making 2 million changes as text took 1.9 CPU-seconds, file writes included, so the full stream needs about 0.4 of a core. Against a
cluster that took 288,000 changes a second (`--orders 3000000 --warm-up 3 --measure 10`, a busy machine), the whole driver used 0.40
cores and 335 MB.

What it costs: the 3% of updates that hit any order or a hot one cannot be found from their target. In the preload they are drawn
at their rate instead of being replayed. And such an update keeps the amount of the order's last regular one, not of the last
update of its own kind.

## The checker's loops are inside out

These were weighed on paper; only the third was built.

1. **Another database as the oracle,** advanced from claim to claim. It would have to apply the stream in 10,000 steps, and
   DuckDB later took 190 ms for a step of 12,500 changes ([peers.md](peers.md)).
2. **One copy of the table,** advanced to each claim and scanned by all cores. It needs 10 GB at `full` and 100 GB at `large`, every
   scan comes from main memory, and the cores meet after each tile.
3. **One source at a time.** Sources own their keys, so a source's rows depend on one number of the claim. A core replays one source
   through the claims of thousands of tiles, and adds its share to each. Its few megabytes stay in cache. Joins get a copy of the
   joined column at their claim, a byte for each key.

At a twentieth of the size, with the same rows for each source (`--orders 5000000 --rate 20000 --sources 40`, 240 s, judged with
`--judge`), 10,064 tiles took 31 CPU-seconds and 812 MB. That was the dev profile on a machine with a load of 140. Scaled up, `quick`
should take about 10 core-minutes. So nothing but `large` samples.

The final comparison sorts nothing. Both sides add up a hash of each row's text, for each million ids.

## Why we believe it

- `tools/peers/test_replay.py` gives DuckDB the same rows and the tiles' real SQL. All sixteen kinds agreed at the first run, and so did
  ClickHouse. With a row taken from each answer, each is refused.
- `check/tests.rs` plants each of the six faults in a toy database that keeps lines of text, and names the rule that must catch it.
- `workload/tests.rs` holds the generator to the definition's rates and shares. It found one slip: addresses averaged 57 bytes, not 60.

## Where the definition was silent

We took the harder reading. `games`, `items` and `players` are the three busiest small tables, and every change draws their joined
column anew. Popular keys are scattered, not neighbours. Some games share a title, so grouping by the key gives a wrong answer.
The stream is text, not binary. The preload has 100 million *live* orders, which takes 17 business days rather than 16. Rule 2's p99
is taken in every 10 s, not over the run.

## Our own client

`tokio-postgres` waits for the server at the start of each `COPY`, and a transaction has about five. A client of 200 lines on
`postgres-protocol` sends the whole transaction in one write, so its wait is the database's and not ten round trips of ours.

## Two side runs that measured the wrong thing

- `elastic` first paused a node the moment that it came back from being killed. It passed, with no error and no stall at all, which was
  the clue: no client had moved to that node yet. It now waits two seconds before each fault, and a pause costs its clients 1.5 s.
- `big-delta` first reported 98 MB sent to readers of a 39 MB delta. It counted from the cluster's start, and so included the folding of
  the preloaded players. Counted from when folding is off, it was 63 MB of 38
  (`--size smoke --run big-delta --orders 400000 --rate 20000`).
