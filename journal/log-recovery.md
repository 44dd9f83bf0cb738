# Making openraft safe on disks that lie

## The problem

Raft assumes that a disk keeps what it synced. Ours may come back empty, old or damaged, so every start follows the rule
in `crates/log/src/node/recovery.rs`. The rule had been model-checked, but without snapshots, reads or changes of
membership. The job was to fit it around openraft 0.10.2 while adding as little as possible that was not modelled.

## Choices

**The voters never change.** Replacing a node by a joint-consensus change would mean asking "both other voters" while
the voters are in flux. Instead Raft knows three seats, and addresses live outside it. To Raft a replacement is a wiped
disk, which the rule covers. The new risk is that the old process still lives, and the seat then has two holders. So a
claim to a seat has a generation, which the other two store before they answer. The cost: three cannot become five.

**Every node starts from a snapshot at index 0,** with an empty ledger and all the voters. `Raft::initialize` wants a node
that has never voted, and the rule stores a vote before Raft starts. This also makes a damaged snapshot the same case as
a new disk.

**The WAL does not tell a torn tail from a flipped bit.** It keeps the sound prefix. Either way the disk is an old one.

**A half-done bootstrap is told from a lost cluster by disk ids.** Both look like blank nodes over a bucket that has a
record. Each blank disk first stores a random id, and the record lists them. If most are ours, so is the record.

**openraft reads all that it is about to apply into memory** (`core/sm/worker/reader.rs`). After a restart that is the
whole log since the checkpoint, up to gigabytes. We saw this in its source, not in a failure. Our reader hands it ids
only, and the state machine reads the entries 4 MiB at a time.

## What the tests found

- **A wedged follower.** The 20 default seeds passed, but seeds 1005 and 2019 ended with one node never up. The first
  guess was slow catch-up over tiny messages. It was wrong: a cut had swallowed a snapshot, whose timeout was a flat 60 s,
  and openraft sends that voter no entries meanwhile. Timeouts now follow the size. An unrelated change had meanwhile
  shifted the schedule so that both seeds passed, so the bug was chased in the older binary. Its regression test,
  `a_snapshot_that_a_cut_swallowed_is_soon_sent_again`, failed before the fix.
- **The feed's fallback was a random node.** A client that could reach only one node used up its patience on the others.
  It now takes the furthest of those that answer its polls.
- **A seed did not replay,** even with openraft's seeded runtime. `tokio::sync::watch` puts each waiter on one of eight
  lists at random, and that draw can only be seeded under `tokio_unstable`. `silt_host::watch` wakes in order, openraft's
  runtime uses it, and `a_seed_replays_exactly` has passed since.

After those fixes, 1,000 seeds of 60 random steps each passed (`SILT_SEEDS=1000..1250`, and the same from 2000, 3000 and
4000), and 300 more on the code after the next few commits (5000..5300).

## Do the tests notice?

Ten bugs were planted, one at a time, and both test programs run.

| planted | caught by a scripted test | by the 20 random seeds |
|---|---|---|
| The WAL does not sync | yes | yes |
| Proposals are not deduplicated | yes | yes |
| A node votes below its floor | yes | yes |
| A node campaigns below its floor | yes | no |
| One answer is enough to recover | yes | no |
| The leader commits before its own sync | yes | no |
| A read is not confirmed | yes | no |
| The peers' term is not adopted | at first no; a test was added | no |
| A replaced node is not fenced | at first no; a test was added | no |
| A read does not wait for announced commits | at first no; a test was added | no |

So the random test is much weaker than its count of seeds suggests. Its disks take no time, and its clients are never
stranded with an old leader. The last bug needs a leader that applies more slowly than a follower and a round trip
together, which that simulation cannot produce. Its scripted test slows the leader's disk, and keeps no entry in memory.

## Losing the leader

A follower waits out the leader's lease of 800 ms and then 400 to 800 ms more. On real processes, with a load average
near 100 on 32 cores and no other traffic, the next `INSERT` through `psql` came back after:

| the leader was | seconds |
|---|---|
| killed | 1.35, 1.25, 1.32 |
| paused | 1.62, 1.38, 1.62 |
| killed (and then wiped) | 1.80, 1.50, 1.29 |

A pause costs no timeout because clients keep a long poll open to all three nodes, and drop their calls to the old leader
when any node names a new one.
