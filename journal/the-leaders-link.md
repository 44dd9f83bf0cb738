# The leader's link

[With 200 query nodes](morning-rush.md#the-log-cannot-hold-the-stream-with-200-nodes), the log took only three quarters of the stream, and every tile
was slow. **The leader was sending six copies of the log over a link that could carry about six. It now sends two, and they are a fifth smaller.**
With 200 query nodes on a few VMs, the median acknowledgment went from 376 ms to about 30, and the leader's output from 238 MB/s to 68.

## Making it fail cheaply

We used thirteen VMs and 72 cores. The three log nodes and the four delta nodes each had a VM of 4 cores, whose link was capped at 1,900 Mbit/s
to match the best that the earlier run saw. Eight query nodes shared one VM, and 192 more shared three. The emulator and the driver had one each.
These are development builds, and every column below is one run.

```
silt bench --size quick --orders 1000000 --tablets 16 --dashboards 0.3 --connect … --skip-load --warm-up 0 --measure 30
```

The first run wrote through the eight, and the other 192 started together after 15 s of it. The second run wrote through all 200.

| | before | after | after, on other VMs |
|---|---|---|---|
| **Eight nodes, while 192 join** | | | |
| acknowledgment p50 and p99 in the worst 5 s after they start, ms | 148; 737 | 36; 274 | 39; 322 |
| **200 nodes** | | | |
| acknowledgment p50 and p99, ms | 376; 3,266 | 30; 600 | 27 to 40; 46 to 161, in each 5 s before the faults |
| the leader sends, MB/s | 238 | 68 | 75 |
| each follower syncs, times a second | 11 | 120 and 190 | 130 |
| the log, MB/s | 41 | 34 | 34 |

The first column has the signature of the large run: a full link, and followers that get one message of 4 MiB every 100 ms. The p99 of 600 ms in the
second is not the log's, since no entry took over 100 ms to commit. We put it down to the dashboards, which ran on VMs with eight query nodes to a
core. Some of those dashboards took up to 8 s, so this set-up says nothing about their speed. The last column had no dashboards.

In that last run we then stopped a follower for 8 s, and the worst p99 of any 5 s was 417 ms. Stopping the leader for 8 s cost at most 1.9 s, and
the stream was back to its usual waits 10 s later. The tables were right at the end. In an earlier run without the cap, a backlog of 9 s was
worked off at 780,000 changes a second, through all 200 nodes.

## What the leader sends and receives

Here L is the log's rate, D is the number of delta nodes, and N is the number of nodes. The figures are for L = 32 MB/s, D = 4 and N = 207, from the
new counters `silt_rpc_calls_total`, `silt_rpc_request_bytes_total` and `silt_rpc_reply_bytes_total`.

| traffic | before | now | calls a second | MB/s |
|---|---|---|---|---|
| Proposals, received | L | L | 2,900 | 32 |
| Replication | 2 L | 2 L | 310 | 64 |
| The feed | D × L | none; each follower sends D × L / 2 | 0 | 0 |
| Snapshots | one for each transaction and query, unless they coincide on a node | the same, with a shorter list of written tables | 3,000 | 2.9 |
| Heartbeats, with their pins | 5 N a second | the same | 1,010 | 0.1 |
| Polls | N for every edit, with the edit, and the same from each follower | 2 N a second, without edits; each follower sends 1.6 MB/s | 470 | 0.1 |
| The catalog, to a starting node | a whole copy, and one from each follower | none; one follower sends 240 kB | 0 | 0 |

The heat map needed no change, because the nodes already take turns to add to it. The leader used one core, and its tunnel another.

## The options

| option | what became of it |
|---|---|
| **Feed the delta nodes from the followers** | Chosen, when the feed is heavy. A follower learns of a commit only with the next message, so a light feed stays with the leader. |
| **Send edits and the catalog from one follower** | Chosen. A client also asks less often in a larger cluster, so a burst of edits costs a bounded number of replies. |
| **Zstandard in place of LZ4** | Chosen between machines. See below. |
| Several messages in flight to a follower | Not built. Once the link had room, a follower took a message every 5 to 8 ms, so this could save only a few milliseconds. |
| Group commit across nodes, or fewer nodes for writers | Not built. The leader already puts some fourteen entries in each sync, and 3,000 entries a second cost it 0.3 of a core more than 900 did. |
| Send each delta node only its own tablets | Not built. It would halve the feed with four delta nodes, but log nodes would have to open the bodies. With sixteen, the followers will need it. |

## Zstandard does not pay on one machine

We first used it everywhere, in the commit "Keep the feed and the catalog off the leader's link, and compress the log harder". We then ran the old and
the new build in turn on each of five VMs of 8 cores, which the cluster and the driver kept busy:

```
silt bench --size quick --orders 5000000 --dashboards 2 --warm-up 10 --measure 35
```

| | LZ4 | Zstandard |
|---|---|---|
| dashboard p50, ms | 110, 126, 122, 131, 203 | 138, 143, 150, 135, 265 |
| acknowledgment p50, ms | 17, 18, 20, 21, 35 | 21, 20, 25, 20, 47 |
| cores of the log, delta and query nodes, on average | 1.15, 2.00, 1.95 | 1.08, 2.11, 2.04 |

So over loopback it cost more than it saved. The new build also sent a delta node to a follower after every backlog, which may account for some of
the wait. Neither is now done when all the log nodes are on loopback.

In five more pairs of runs, the old build's dashboard p50 was then 123, 203, 121, 148 and 206 ms, and the new one's 124, 132, 136, 107 and 206. The
two used the same cores to within 3%. As the old build's figures show, single runs on these VMs vary by more than the effect above, so we rely only on
Zstandard having been slower in every pair. Acknowledgment p99 was between 80 and 660 ms with every build, and could not tell them apart.

## Wrong guesses

- **That small proposals compress badly, and their headers add up.** A change took about as many bytes through 200 nodes as through eight, with either
  codec. One source's transaction is already large enough.
- **That joiners stall writers through the log.** In our first set-up they stalled them for 11 s, with the old build and the new. But entries were
  committing in 6 ms. The driver shared a VM with the emulator, from which the joiners were reading 400 MB/s, and the stall went when we parted them. In the large
  run the leader's link was nearly full already, and each joiner added a catalog to it, but we have not shown that this was the whole cause there.
- **That a follower which does not answer in half a second has failed.** On a slow link a full page takes longer than that, and two tests of slow
  links failed. The deadline now follows the time that the last full page took.

## What is left

- A delta node chooses between the followers by their lag and by the speed of its connections. If both connections are poor, it does not try the
  leader's, and flow control slows the writers instead.
- A follower that stops costs its delta nodes half a second, and queries that need them wait as long.
- After a moment's slowness, all the delta nodes may read from one follower for a minute. We saw it send 140 MB/s.
