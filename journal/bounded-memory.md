# Memory that does not follow the base

## The problem

A delta node kept two things for every row of the base. At 100 billion rows, by arithmetic, the sets of dead rows are
12.5 GB and the roots of the indexes about 0.5 GB, for each replica. Neither had a bound.

## Options

A root became one more page under the index cache's clock. For dead rows we weighed three ways, and built the last.

1. **A compressed set.** Smaller only while few rows are dead, so still unbounded, and [it was slow](the-cost-of-apply.md).
2. **The published bitmap on disk, and a hash set of later deaths.** Nothing is written back. But every probe that finds
   a row would ask both, and the set would take several times the four bytes that a tombstone has in the budget.
3. **Pages of 65,536 bits, written back when they are cold.** A probe follows one more pointer. A page's checksum stays in
   memory, so a write that the disk lost is noticed too.

Pages leave only under the tablet's write lock, at upkeep. So the bound can be passed by what a tenth of a second
touches. In return a probe takes no lock, and cannot lose a page between finding a row and killing it.

The children of a split start with their parent's file of pages, which old snapshots still read. Whoever writes first
takes a copy. A rebuild used to read every bitmap at once, and now pages them out as they come.

## What it costs

`crates/delta/examples/apply.rs` at a million changes a second, in the development profile, alternating on an 8-core VM:

| dead rows | ns a change |
|---|---|
| one flat array | 1,388, 1,399, 1,523 |
| pages, looked up three times for each death | 1,550, 1,471, 1,514 |

That may be 8%, or noise. A death now looks its page up once. On a VM that was also running three log nodes, four rounds then gave
1,519 to 1,750 for the flat array and 1,506 to 1,834 for pages, which shows no difference but could hide a small one.

## The side runs

All on 8-core VMs, in the development profile, with `--size quick --sources 200` unless it says otherwise.

| run | result |
|---|---|
| `big-delta --orders 15000000 --rate 200000 --tables 500` | Passes. At the budget, 7,854 MiB and then 7,870. While it recovered, 12.8 GiB. |
| `purge --orders 15000000 --rate 60000 --tables 200 --dashboards 2` | Fails: only 79 statements met an open job, since so slow a stream folds seldom. p99 175 ms against 221. |
| `purge --orders 25000000 --rate 150000 --tables 200 --dashboards 2` | Passes: 214 met one. p99 667 ms against 666. |
| `many-tables --orders 10000000 --rate 100000 --sources 800 --dashboards 1` | Passes: 7,800 objects and 20,685 PUTs an hour. |

The first `big-delta` at its real size, on four VMs, reached its budget after ten minutes. Writes were let in again 140 s
after folding was turned on. Then the disk that three log nodes shared with the store filled, so it gave no verdict.

The second, on five VMs and with `--rate 650000`, gave none either, and we stopped it. The stream caught up at 1.5 million
changes a second, filled the log's budget three times, and was refused for about 100 s at a time. One checkpoint failed
after 120 s. That led to a bug: the client took a replica that was writing packs for a silent one, and asked again after
8, 24 and 56 s, so up to four copies of a checkpoint shared the store. That is fixed, but the run has not been repeated.
