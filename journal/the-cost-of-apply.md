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
files (the example has since been made harsher: see the second round). The time is the whole process's CPU. It leaves out receiving and decompressing the log, and serving readers.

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

## What was left

The profile is now flat. At 800,000 a second: index probes about a fifth (the page cache's look-up alone is 9%), page
faults 10%, decoding rows 9%. A change costs more at low rates; we suspect that a tablet then gets too few changes a turn
to overlap its misses. Next to try: one probe for all the batches in a tablet's queue, and reaching filters without a
hash look-up.

## The second round: probes

[The baseline](baseline.md) put apply at about 3 cores a replica, and its dearest symbol was the page cache's look-up. A tablet
gets under 30 changes a batch, and each probe paid a hash, a shard's lock and a reference count for every file that it
visited, before the filter said no. The example now has 4 tablets, up to 19 overlapping files and a feed every 2 ms.

| option | verdict |
|---|---|
| Pages hang from their parents, in cells that are set once. One lock for a batch, and a clock to evict. | Taken. The bound is still `index_cache_bytes`: a page that does not fit is used and dropped. |
| Find a batch's filter blocks first, then test them with no branch. Compare keys by their first eight bytes. | Taken. With the look-up gone, two thirds of the filter test's samples were on one load, and 70% of a search's on two. |
| Dead rows as plain bits, not a Roaring set. | Taken. It costs a bit a row in any file with a late dead row: 250 MB for 2 billion rows. |
| A full chunk hands its builders to the next. | Taken. In a real node 9% of the samples were the kernel zeroing pages, and 7% `memmove`; we did not find out how much of that was builders growing. |
| One probe for all of a tablet's queued batches. | Refused. Whether a key's files are asked depends on the delta when its batch begins, and that can decide a version check. Replicas queue differently, so they could disagree. |
| Keep every filter in memory. | Refused: 1.5 bytes a key has no bound. |

Old and new ran at the same moment, since the machine was busy and one binary alone gave 2,237 and then 3,036 ns. These are
builds of the `dev` profile (optimised, with overflow checks), at 400,000 changes a second. The changes were not timed one by one.

| keys | before: cores, ns a change | after | load |
|---|---|---|---|
| int | 1.27, 3,230 | 0.99, 2,517 | 56 to 112 |
| int | 1.08, 2,739 | 0.86, 2,177 | 38 to 112 |
| uuid | 1.47, 3,731 | 1.16, 2,962 | 38 to 112 |

That is a fifth less. The example has never shown the baseline's 3 cores: its indexes hold 3 million keys, not 100 million,
and it leaves out the network, folds, packs and reads. So the baseline must be taken again to know the gain.

## How long reads wait

In the baseline a tile of a few rows took 146 ms. A swap sorted and looked up every key that had died during its job, with the
tablet locked. That now happens when the runner asks whether the indexes have arrived, without the lock, and each later write
looks up its own few (`copies.rs`). The swap's old cost was not measured.

Then two runs of `silt bench --size quick --orders 5000000 --dashboards 0.5`, a `dev` build, with `silt_delta_read_wait_seconds`:

| load | `describe`s | under 0.5 ms | under 50 ms | over 500 ms |
|---|---|---|---|---|
| 60 to 80 | 779 | 68% | 88% | 2 |
| about 110; the stream was not held | 647 | 60% | 67% | 160 |

The median is where it should be. A p99 under 50 ms has not been shown, and cannot be on so busy a machine.

We had guessed that small tablets queue behind busy ones because few workers are woken. We found no sign of it, and left the
workers alone. Temporary timers in the second run showed:

- The long waits seem to be for the *follower*, before any tablet: 237 reads of all kinds waited over 500 ms there. It asks for
  at most 4 MiB, unpacks that, and only then asks again, so it falls behind when threads wait for a core. Next to try: ask for the
  next stretch while this one is being unpacked.
- The slowest swaps used 5 to 11 ms of CPU, but for two of 44 and 54 ms before the table split. The start of a fold, which
  seals the open chunk, used 10 to 60 ms in the slowest cases. Sealing off the apply thread would remove that.

In the first run, `SELECT 1` took 7 ms at the median, a count of `games` 44 ms and reading `progress` 73 ms, while most
`describe`s did not wait at all. So the wait for apply does not seem to be most of a small query's time. Nobody has timed
the rest: the snapshot, the plan and the fetches.

## The key index

Sorted pages, not a hash table, so that key ranges rule files out and old ranges go cold. A page holds its keys' common
prefix once, and positions as their difference from the key's own rank, which is nothing if the file is sorted as its keys
are. With its filter of 12 bits a key, the run above took 3.8 bytes a key for rising integers spread over 16 tablets, and
17.7 for 16-byte random keys. Both had rows in key order; any other order adds up to 3 or 4 bytes.
