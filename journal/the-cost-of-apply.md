# The cost of apply

## The problem

Queries wait for apply, and every replica applies everything for its tablets. The aim was 400,000 changes a second on
about one core, with most updates hitting rows in files, and three times that on more cores.

## How it was measured

```
cargo run --release -p silt-delta --example apply -- <changes a second> 16 <int|uuid>
```

One real node takes 16 million changes in transactions of 125: nine tenths to a table of 16 tablets, the rest to 2,000
small ones. Updates fall on any earlier key, which is harsher than Lanternfall, and a probe meets up to seven overlapping
files. The time is the whole process's CPU. It leaves out receiving and decompressing the log, and serving readers.

**The machine was badly overloaded throughout** (32 cores; load averages below). Each figure is one run, so read them as
upper bounds, and do not compare close ones.

| version | keys | offered | applied | cores | ns a change | load |
|---|---|---|---|---|---|---|
| first | int | 1,200,000 | 1,071,000 | 4.11 | 3,837 | 20 |
| first | int | 800,000 | 792,000 | 3.12 | 3,941 | 60 |
| shared starts | int | 800,000 | 784,000 | 2.24 | 2,859 | 129 |
| shared starts | int | 400,000 | 394,000 | 1.40 | 3,557 | 80 |
| shared starts | int | 1,200,000 | 1,102,000 | 2.76 | 2,502 | 98 |
| shared starts | uuid | 600,000 | 603,000 | 1.77 | 2,942 | 96 |

Neither aim has been shown yet. Both need a run on a quiet machine.

## A wrong guess

A batch does not depend on the present tablets, so at first every tablet walked the whole batch and skipped what was not
its own. We guessed 10 ns a skipped change. In the profile `Tablet::write` had 50% of all samples, and three quarters of
those were on one instruction. Each change's length is in the change before it, so the walk is a chain of cache misses,
and sixteen tablets each made it.

Having the follower split each batch would put work for every row on the one task that all tablets share. Instead the
first tablet to get a batch notes where its changes start, and the others scan only the packed hashes. `Tablet::write`
fell to 12% of the profile, and finding the starts takes 3%.

## What is left

The profile is now flat. At 800,000 a second: index probes about a fifth (the page cache's look-up alone is 9%), page
faults 10%, decoding rows 9%. A change costs more at low rates; we suspect that a tablet then gets too few changes a turn
to overlap its misses. Next to try: one probe for all the batches in a tablet's queue, and reaching filters without a
hash look-up.

## The key index

Sorted pages, not a hash table, so that key ranges rule files out and old ranges go cold. A page holds its keys' common
prefix once, and positions as their difference from the key's own rank, which is nothing if the file is sorted as its keys
are. With its filter of 12 bits a key, the run above took 3.8 bytes a key for rising integers spread over 16 tablets, and
17.7 for 16-byte random keys. Both had rows in key order; any other order adds up to 3 or 4 bytes.
