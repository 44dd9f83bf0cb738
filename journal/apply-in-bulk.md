# Apply in bulk, and folds in turn

## The problem

At 400,000 changes a second the two delta nodes used 7.0 cores, of which folds and compactions were 1.8. The aim was 3.
[Two rounds of tuning](the-cost-of-apply.md) had left a flat profile, so this one looked for what its symbols had in common.

They were nearly all waiting for memory. A transaction brings each of eight tablets about fourteen changes, and each was
applied as it came. Fourteen changes hide no cache miss, and by a tablet's next turn its builders, filters and tails had gone
cold again. Folds had another trouble: all eight began in the same two seconds, and the nodes jumped from 3 cores to 10 or more.

## What we chose

| | |
|---|---|
| **Writes rest** in a tablet's queue until a reader needs them, 512 have gathered, or 200 ms have passed. The follower asks a busy log every 4 ms, unless a reader waits. | A reader pays for what was put off: see below. |
| **One look-ahead for all of them.** | The second round refused this, fearing that replicas which group differently would disagree on a version. They cannot: the files' answer for a key is used only until the delta knows the key. A test groups one history three ways. |
| **Keys go down an index abreast,** a level at a time, each next line fetched ahead. They are sorted first, so a file's share is one stretch. A leaf is entered where interpolation says. | Probes fell from 0.47 to 0.15 of a core, at 200,000 a second. |
| **Rows become columns a column at a time,** 128 rows together. Words of up to 15 bytes are coded as they come, as one integer each. | Such a column is no longer copied, hashed at every read of the open chunk, and hashed again at its seal. |
| **The key map is our own.** It can be fetched ahead, grows by shards, and keeps a fold's rows apart. | A swap used to visit every entry. Now it drops a table. |
| **Integers and text are written as Parquet pages straight from their vectors.** A column is compressed only if its first 64 KiB shrink by an eighth. | The library found again the dictionaries and bounds that we had, and LZ4 is at its slowest on hex digits. DuckDB read such a file back to the same 150,001 rows. |
| **A fold shares its own node's chunks.** | They used to go out through the network stack and back in. |
| **Each tablet has its own moment to fold,** from its id and the golden ratio, so the steward remembers nothing. A runner does one big compaction at a time, and more only at a tablet's half-way moment. | Eight folds now end about 2 s apart. Without the second rule, six compactions still began together. |

## The figures

On an 8-core VM, six cores of which are the cluster's, before this work and at "Let a fold share its own node's chunks". Both kept
freed memory for 30 s. The runs alternated, new first. The VM's neighbours came and went, so compare only along a row.

```
silt bench --size quick --reuse off --orders 20000000 --rate 200000 --sources 400 --tables 1000 --dashboards 0.5 --warm-up 40 --measure 60
```

| pair | delta nodes' cores: before | after | a `describe`'s mean wait: before | after | waits under 1 ms: before | after |
|---|---|---|---|---|---|---|
| 1 | 2.54 | 1.58 | 1.35 ms | 1.03 ms | 92% | 80% |
| 2 | 1.99 | 1.25 | 0.15 ms | 0.58 ms | 98% | 84% |
| 3 | 1.55 | 1.00 | 0.13 ms | 0.63 ms | 98% | 80% |

So it takes 37% off, and **on a quiet machine it adds half a millisecond to the mean wait of a read.** At full size, in two runs
beside other work, the delta nodes took 3.3 and 3.45 cores. That includes the longer purge delay and the log's larger entries, which
are not this page's.

With `--random-keys`, and an index cache of a fifth of the default to match the rows, they took 2.38 cores in the minutes of
pair 1. Pages that miss the cache are read again from the kernel's, and there was no cliff.

With no analysts, one 8-core VM ran the whole cluster, the store and the driver, over 8 million orders for a minute. One run each:

| offered | taken | delta, log, gateway: cores | acknowledgment p99 | rule 2 |
|---|---|---|---|---|
| 400,000 (two minutes) | all | 1.56, 0.73, 0.96 | 56 ms | holds |
| 600,000, random keys, an index cache of 100 MB | all | 2.71, 0.92, 1.21 | 290 ms | holds |
| 1,200,000 | 1,208,000 | 3.43, 0.97, 1.54 | 1,499 ms | **fails:** the VM had no core to spare |

So small a table has few files to probe and little to compact. These are not the figures of full size.

## What did not work

- A pass that fetched ahead the keys which the key map must compare cost what it saved, on two kinds of processor. It came in
  `71b8e4f` and went in `c8cba35`, "Remove the pass that fetched the delta's keys ahead".
- We guessed that 2,000 tiny tables were a large part. Without them the example went from 1,772 ns a change to 1,573: a tenth of
  the changes, and a ninth of the cost.
- Asking the log every 8 ms seemed to save only a sixth of the kernel's time, in one pair of runs. We took 4, since a reader waits
  for the difference.

Two designs were weighed and not built. Keeping rows as rows until they are read would spare one replica the work, but move it
into queries, and change packs. One map of all hot keys would replace a dozen filters by one miss, but every compaction would
have to repoint it, and it would cost half a gigabyte a node.

## What is left

- **A seal holds its tablet for 5 to 10 ms,** and one in eight for up to 25. `silt_delta_long_hold_seconds` shows about six such
  writes a second on a node at the full rate, which is how often chunks fill. No swap passed 2.5 ms in two such runs. Narrowing a
  column or two with each later write would remove it.
- At full size the dearest symbol is now the kernel's, probably for waking threads: 0.44 of the 3.3 cores.
- The [policy](compaction-policy.md) is unchanged. Rewriting has become cheaper, but so has scanning, and we did not weigh them again.
