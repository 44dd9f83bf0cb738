# A small fleet that loses a node, or is offered too much

Eight machines with one copy of the working set [never recovered from one kill](morning-rush.md). On one machine, with the store held to 20 reads a second, 85% of all large queries were refused,
whether or not they needed the lost blocks. Offered twice its capacity, the same fleet answered only 65% of that capacity within 3 s.

## Admission

**A query that waited for the store kept a permit.** It now exchanges it for one of a separate kind. The question was how to know that it is cold.

| option | why, or why not |
|---|---|
| Predict it from the rosters. | The coordinator knows that an owner is absent, but not what its heirs have, nor of a column that was never loaded. |
| Infer it from idle cores. | That was the old rule. It cannot tell which of the running queries is the cold one. |
| **Ask the tree of waits.** | It already recorded each read of the store, shared ones included, for the log of stalled statements. A worker says in its heartbeat whether one has lasted 150 ms. |

That takes up to 300 ms to find out, in which a cold query would keep a core idle. So while any query is cold, the others leave their first permit after 50 ms if the cores have room.
A cold query is refused only if the cold permits are all taken *and* one of their holders has waited 2 s, so a healthy store refuses nobody.

**A queue was refused only once its head had waited 2 s.** At twice the capacity, its tail then waits 4. The wait is now predicted from the queue's length, and from how many have left it
since its head arrived. A remembered rate would be simpler, but one slow spell would make it refuse the next burst of quick tiles. Workers also say whether their own cores are saturated.

## A second copy on disk

Each block's second holder fetches it from its owner, straight onto its disk.

- It comes before the copy of the node's own memory, where the disk has no room for both. It serves after the loss of a disk too, and while the owner is down.
- It does not count as warm for hedging. A pause of 30 ms would otherwise pull a whole share through the heirs' memory.
- No roster says that it exists. A coordinator that has its own takes the others to have theirs, which also tells whether they have had time to load it.
- **A mistake:** the first version kept those files' footers in memory. A small file comes whole with its footer, so a joiner fetched 1.26 times what it held, and an existing test failed. They now go to the disk too.
- It has no tombstones of a file in which the node owns no block, so that bitmap still comes from the store.
- It costs up to 256 MiB of writes to the disk every ten seconds on each node, and as much lending.

## Results

These are from `tests/stress/small_fleet.py`, with optimised builds, on a machine whose load was about 150. The surge has three runs of the new build, and **every other figure is one run, not five**. Admission and the disk's copy were not measured apart.

| | before | after |
|---|---|---|
| Offered twice its capacity: the part of that capacity which is answered within 3 s | 31% | 111%, 94% and 101% |
| the slowest answer, and the slowest refusal, in s | 19.1; 0.01 | 3.5; 0.02 |
| A node restarts with its disk: scans and local queries that are in time | | 93%; 93% |
| It comes back without its disk | 82%; 90% | The one run did not end, on a build with the deadlock below. |

Capacity is measured for 10 s just before each, and the machine's load moves it, which is how a run can pass 100%. The old build's restart is left out, because it found a capacity of 0.6 queries a second in place of 17.

Later, with [the disk cache mended](#why-elastic-failed), each was run five times, again on a busy machine. No answer was wrong.

| | five runs | the aim |
|---|---|---|
| Offered twice its capacity: the part of that capacity which is answered within 3 s | 122%, 100%, 94%, **83%, 86%** | 90% |
| the slowest answer, and the slowest refusal, in s | 3.5; 0.03 | |
| A node restarts with its disk: scans in time | 94%, 99%, 91%, 99%, 98% | |
| It is ready, and the last late scan comes, so many seconds after the kill | 4 in each; 4 to 8 | a minute after it is ready |
| It comes back without its disk: scans in time | 83%, 86%, 90%, 86%, 98% | |
| The same two times | 19 to 29; 16 to 28 | likewise |

Local queries fared about as scans did, so **they are not spared:** two nodes have 105% of their capacity to do, and refuse both kinds alike.

## For the next run on many machines

Two more changes are for `elastic`. A node lends less as its queries near 70% of its cores, and joiners turn to the store once their peers are 5 s behind. And a wave of joiners checks the bucket in turns of 400 ms,
if the leader has the same address for it. Making each wait for its check before it served would have added a minute to a wave of 143.

**The first `elastic` run on one machine found a deadlock in that work.** The test for being 5 s behind locks the queue of runs, and was called with it locked whenever a lender said that it was busy.
Three of six joiners stopped answering. No test of warming had a busy lender, and now one has.

**With that mended, `elastic` on one machine still fails, in its last phase.** This is one run with phases of 90 s, half of those defined, on nine cores of a busy machine. The 3,056 answers that were replayed were right.

```
silt bench --orders 8000000 --rate 8000 --sources 16 --tables 20 --run elastic --seed 3970398740 --warm-up 10 --measure 360 --check-one-in 5 \
    -- --query-memory 1GiB --delta-memory 2GiB
```

| query nodes | 8 | 24 | 2 again |
|---|---|---|---|
| The change took, s | 6.2 | 5.0 | 4.9 |
| Dashboard p99, with a kill and a pause, ms | 243 | 375 | **timed out** |
| Its middle third against its last | **349; 114** | 362; 407 | **timed out; 39,841** |

One of the two was killed 2 s after the shrink, and was ready only 64 s later. Meanwhile nearly every dashboard was refused for want of the store, which gave its 50 reads a second. The stream then fell short in four periods.
We read no metrics, and did not run the old build, so this cause is only inferred. A shrink waits for the new shares, but not for any copy of them on disk, and the first pass for second copies comes up to 10 s later.
So half of the blocks were in no cache. Queries then fetch a few columns at a time, ahead of the paced loader. Two things to try:

1. Load the second copies under the *next* roster, before it is promoted, while the leavers can still lend them.
2. While the store throttles, have a query that misses a hot block fetch all of its hot columns.

## Why `elastic` failed

**That inference was wrong.** We repeated the run, and read the nodes' metrics every two seconds. It failed again, and the killed node was not back after 80 s. But the two nodes had second holders
in memory, and at the kill the survivor held 238 MB of a working set of 249. It then lost them by itself:

| seconds after the kill | the survivor |
|---|---|
| before it | Its saver wrote next to nothing, and had 900 values waiting. A segment that has lately been read is never overwritten for a copy, and by our reading all eight had been. |
| 1 to 7 | It had 875 MB resident for 350 allocated, so the governor shrank its cache from 453 MB to 162. What was neither saved nor fitted the disk's buffer of 36 MB was dropped. |
| 7 to 17 | It wrote up to 93 MB a second to a disk tier of 453, while it fetched 10. So the disk was overwritten every few seconds, as [an old note](disk-cache-form.md#a-wrong-guess-and-what-it-found) had found of values that grow. |
| from then on | Queries that waited for the store took more memory, and the cache stayed near 40 MB. |

The restarted node meanwhile got about one request to the store in two seconds, and spent those on copies of whole files, which take turns with the loader.

| change | |
|---|---|
| The disk counts the records of retired parts as dead, and overwrites the deadest segments first. | A copy may take such a segment even if it is in use. Moving its live records first would be better, and is not built. |
| A value that grows waits up to 2.5 s to be written, and is dropped if its next length comes first. | Never writing such values would send tombstones back to the store. Pinning them would break the bound on memory. |
| Copies of files stop while a share is loading. | |
| Both remedies above. | The first plays no part in this run, but does in a fleet with one copy. The oldest group now keeps its second copies beside other groups too, because those leave without any change of its roster. |
| A restarted node reads its share back into memory before it is ready, if others are serving. | |

They were built together, so **what each gains by itself is not known.** The command above then passed, with the defined phases of 180 s, on nine cores of a busy machine. It is one run, and its 6,115 replayed answers were right.

| query nodes | 8 | 24 | 2 again |
|---|---|---|---|
| The change took, s | 7.0 | 4.8 | 5.3 |
| Dashboard p99, with a kill and a pause, ms | 272 | 733 | 164 |
| Its middle third against its last | 189; 278 | 443; 425 | 86; 136 |
| The worst dashboard, ms | 1,557 | 4,105 | 1,535 |

The killed node was back in 5 s. In a shorter run from six nodes to two, the survivor's cache was again shrunk, to 259 MB, but it then wrote under 7 MB a second.
Shorter phases do not suit the test of steadiness, since only some thirds then have the minute's burst or the pause. That run failed it, and so did the old build on eight nodes.

## The plan for many machines

**The question that only many machines can answer:** do eight nodes keep a p99 under 3 s while they lend gigabytes to fifty, and after one is killed? On one machine a share is tens of megabytes, lending takes no
link, and joiners take the cores of those that serve. The same run shows whether 200 nodes answer 18 times the dashboards of 8, and whether the calls to the delta still follow the queries.

The machines are [those of the last run](morning-rush.md#the-machines-and-the-load). Start with 58 query nodes, and add the other 142 only once `--fleets 8@…,58@…,8@…` passes. [The run failed](copies-starve-the-folds.md). For want of time it went straight to 200, and took `A` from `capacity`.

```
# On every machine, beside the variables of docs/deploy.md:
export SILT_STORE=s3://silt AWS_ACCESS_KEY_ID=silt AWS_SECRET_ACCESS_KEY=silt AWS_ENDPOINT_URL=http://s$((N % 10 + 1)):9000
silt emulator --dir /var/lib/silt --listen 0.0.0.0:9000 --machines s1:9000,…,s10:9000 --machine $N
silt node --role log --set log.budget_bytes=11GB
silt node --role delta --delta-budget 16GiB --set delta.max_open_indexes=4096
silt node --role query --cache-size 16GiB --set cache.disk_bytes=12GiB        # room for both copies

RUN="silt bench --size large --orders 1000000000 --seed $SEED --tablets 16 --connect q1:5432,…,q8:5432 --emulator http://s1:9000"
$RUN --driver $N/4 --load-only --load-connections 4                           # on four machines; it took 14 minutes
$RUN --skip-load --skip-tables --run capacity --fleets 8,58,200 --warm-up 30 --measure 90 --check-one-in 1000
$RUN --skip-load --skip-tables --reuse off --at-once 8 --warm-up 180 --measure 40 --check-one-in 1000    # back on eight
$RUN --skip-load --run elastic --fleets 8@$A,58@$B,200@$C,8@$A --warm-up 10 --measure 720 --check-one-in 500 \
    --start-at $T --faults 264..299,444..479,624..645 --harmed q20,q21,q22,q100,q101,q102,q103,q104,q105,q7,q8
```

`B` and `C` are half of what `capacity` finds. Take `A` from the run after it, because the eight slow down as their working set grows. Its warm-up also lets `silt_cache_standby_bytes` reach `silt_cache_share_bytes`.

| seconds after `T` | do |
|---|---|
| 190 | Start q9 to q58, with empty disks. |
| 265 | Destroy q20. Then pause q21 for 8 s, and cut off q22 for 9. |
| 370 | Start q59 to q201. |
| 445 | Destroy q100 and q101. Then pause q102 for 8 s, and cut off q103 to q105 for 9. |
| 550 | Send SIGTERM to all but q1 to q8. |
| 625 | Kill q8, and start it 3 s later. Then pause q7 for 5 s. |
