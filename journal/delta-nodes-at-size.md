# Delta nodes at size

[The run on 200 VMs](two-hundred-nodes.md) left three faults in the delta nodes. One ran out of descriptors, one with a slow link
rebuilt itself until the load ended, and tablets were balanced by their number. Everything here was measured in the simulation or on
one busy machine. None of it has run on separate machines yet.

## Open files

Each key index kept its file open. Spilled chunks, staged pieces and pages of dead rows were already opened for each read.

| option | why not |
|---|---|
| Open the file for each read | A probe of a cold index reads several pages, and each would pay for a path look-up. |
| Put all indexes in one local file | It needs an allocator, and a directory that survives a crash, to keep indexes across a restart. |
| **A cache of 256 descriptors** | Chosen. A page that is in memory never touches it. |

The cache is keyed by reader and not by name, because a damaged file is replaced under its old name. One assumption had to go: the
sweep could race a new download harmlessly only because an open file stays readable. It now removes a file under the lock of the list.

`SILT_INDEXES=40000 cargo test --workspace --test cluster more_indexes` starts a real delta node under `ulimit -n 1024`, folds 40,000
files of one row each, upserts every key with no index pages in memory, restarts the node and does it again. The node had 283 and 278
files open, and the test took 68 s. `make test` runs it with 3,072 indexes. Commit `1ec471a` fails that one with `Too many open files`.

`examples/apply.rs`, unpaced, took 982, 1,073 and 972 ns of CPU a change before all of the changes on this page, and 781, 1,037 and 1,191
after. Those are alternating runs at `opt-level = 1` on a very busy machine, so they rule out only a large loss. The cost of opening an
index again was not measured: the example's pages stay in memory.

## A link that is slower than the load

The leader already counted what a delta node had yet to apply against that node's budget. That never slowed anyone, because the other
replica finished each checkpoint, the log was truncated, and the lag that the leader could see started again from the cut. The slow
node then found its entries gone and rebuilt, and while it rebuilt it was not counted at all.

The simulated network can now narrow one machine's link. `cargo test --workspace slow_links -- --nocapture` writes about 45 kB a second
past a link of 30 kB a second, with budgets scaled to match. A *truncation* is a delta node finding that the log no longer has what
it needs.

| | before | after |
|---|---|---|
| A slow replica, 240 s | 47 truncations in 48 checkpoints; 2,400 writes | none; 1,641 writes, the longest 0.5 s |
| A tablet is moved to a slow node | 51 truncations; not there after 240 s | none; it arrives during the load |
| A link of 1 B/s, or of 3 kB/s, for 120 s | 1,200 writes; 24 checkpoints | 1,130 and 1,137 writes, the longest 0.9 s; 21 checkpoints |

On real processes we slowed one of two delta nodes by stopping it for 500 ms in every 520, while three clients sent `COPY`s of 10 MB for
50 s. The delta's budget was 400 MB, a checkpoint came every 2 s, and the slowest speed that is waited for was set to 1 MB a second. The
release build of `1ec471a` took 454 `COPY`s and rebuilt that node 23 times. A development build with flow control took 120, refused five
with `53000`, and never rebuilt it. That is one run of each, side by side.

Three things take away what a laggard needs: truncation, the collection of old packs, and the collection of retired indexes. All three
follow a finished checkpoint. So the steward delays that one entry, and no stored format had to change. It does not even open a cut
while a node is reading the last one, because an open cut keeps folded rows in every delta.

| option | why not |
|---|---|
| Only delay the checkpoint, and let the budgets push back | Writers would go at full speed until a budget was full, and then be refused while gigabytes were worked off. A node that is rebuilding has no delta budget to fill. |
| The existing delay for each write | It is at most a second, which means nothing to a `COPY` of 200 MB. |
| Send each node only its own tablets' changes | It would cut the need for bandwidth, but log nodes never open an entry's body. It is the way to raise this ceiling. |
| **Give heavy writes a share of what the laggard receives** | Chosen. The link stays busy, so the load averages the link's speed. |

Only the chosen one was built. These guesses were wrong along the way:

- **A third of what the node receives would do in every case.** A node that is taking over a tablet reads the log twice, and its two
  followers share the link equally, so it gained only a sixth of the link's speed. The tablet had not arrived after 240 s. Writes now get
  a half as a rule, and a quarter during such a chase, which is also throttled after an eighth of the usual lag.
- **A node that has reached where the log ended ten seconds ago is keeping up.** A hopeless node gets there by rebuilding from a newer
  checkpoint, so it was forgiven again and again, and the load made 737 writes of 1,200. A window with a rebuild in it now forgives nothing.
- **The lag should be counted from what the node has applied.** Every restart under a stream would then have throttled it, while the
  node checked its local indexes with an idle link. This one was found by reasoning. The lag is counted from what has been read, and from
  the closest that the node has been.

### A fixed floor was a cliff

At first, a node that received less than 8 MiB a second while it was behind was simply given up. An independent audit then held a real
link to 150 Mbit/s, which is 17.9 MiB a second. The leader measured 7.3 and 7.8, and the node rebuilt itself four times in 70 s. We
found five faults behind that, the last two by reading the code and the audit's logs.

| fault | now |
|---|---|
| A node that was given up began one doomed rebuild after another. | It rests until the leader takes it back, unless a tablet has no other replica. Meanwhile it reads one page of the log over and over, so the leader knows its speed. |
| One threshold decided both ways, whatever the load. | A node is given up below the floor or twice the load, whichever is less, and taken back at half as much again. So it returns over the same slow link when the load ends. |
| Only writes to heavy tables were throttled, and among twenty equal tables none is heavy. | Light writes have a bound too, in an account of their own, so they never wait for a large `COPY` to be paid for. |
| Bytes from the store counted only when a whole read had ended, and hedges never did. The node also ran folds, whose input shared its link. | They count as they arrive, and a node that lags is given no jobs. |
| A page of the log had 3.5 s to arrive, so below about 1 MB a second none ever did. | The deadline follows the time that the last page took, up to 30 s more. |

| `slow_links`, simulated | before | after |
|---|---|---|
| A link at a tenth of the floor, for 300 s | 57 truncations in 57 checkpoints | one, and 2,933 writes either way |
| At half of the floor | not run | one; 2,953 writes |
| At 80% and 100% of the floor | not run | none; 851 and 1,035 writes |
| Twenty equal tables, for 600 s | 6,000 writes; 5 truncations in 13 checkpoints | 3,982 writes; no truncation in 69 checkpoints |

The simulation does not narrow the link to the store, so the better count of those bytes is not tested by it. A backoff alone would
have been simpler than resting, but it is still a loop, and it would keep a mended node out for minutes.

## Balance

A tablet now weighs the bytes of its files and its changes over the last minute, and a little for merely existing. We did not add
these into one number, since a node with all the big quiet tablets would then look the same as one with all the small busy ones. The
planner lowers the sum of squares over all three, by a margin of a tenth of the average node, so that moves come to an end.

In 100 random fleets of 3 to 6 nodes and 40 to 100 tablets, no node ended 20% above the average in bytes or in changes. Twenty rounds
of 10% noise on every rate then moved under 2% of the replicas, without the ten minutes' rest that a moved tablet gets in a real cluster
(`random_fleets_end_nearly_even_and_noise_moves_little`).

The price of the margin is that few big tablets stay a little uneven: eight of 10 GiB and eight of 1 GiB end as 50, 50, 38 and 38 GiB.
The planner never swaps two tablets. New tablets are still placed by count, because they are empty.

The second step of a move used to choose again which replica to drop. With weights that change, it could choose differently from the
first step, so the replica that is to go is now put first in the list.

## Nodes that come and go during a load

Three cluster tests add, drain and lose a delta node while two clients `COPY`, the table splits and the log is truncated every second.
Each then compares every row, once with each node paused. They found nothing, and pass on `1ec471a` too: on one machine no link is slow.

## On a real link, it does not hold yet

One run on two VMs, after all of the above. One delta node's link was held to 150 Mbit/s, and three clients inserted 40 million rows in
170 s. No insert failed, and the count was right. The load was slowed to a fifth or less for most of that time. But **the node rebuilt
itself twice, and was still not up 45 s after the load had ended.** The leader gave it up once, early on, when it had received only 38 MB
in a window. The second rebuild came because a pack that the first was reading had been deleted. It was up when we looked again, two minutes later.
We did not find out then why the checkpoints stopped waiting for it. [A later page](slow-links.md) replaces much of this design.
