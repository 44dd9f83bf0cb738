# Rosters and replica groups

**Work now moves only to nodes that have loaded it, and joiners fetch 1.01 times what they then hold. Growing from 4 nodes to 44 on one
8-core machine was still noticed, by about 4 s.** [The design](../docs/architecture/distribution.md#rosters-and-replica-groups) says how it works.

## The problem

A stripe went to whichever node was up and hashed highest. So nodes that joined together each warmed a share of their own reckoning
(22 of them fetched 8.2 times their shares), a joiner was given work after 30 s whether it was warm or not, and a leaver lost its share
before any heir had it. Every query also woke nearly every node, as [the run on 200 nodes](two-hundred-nodes.md) showed.

## Choices made by reasoning

- **A group is promoted all at once.** The first design moved each block as soon as its next owner had loaded. That needs a log entry for
  each node, and routing over two rosters. The price of the simpler way is that one slow joiner holds up its group, until the deadline.
- **The oldest group is left as it is,** although it may be much smaller than the rest. Evening the groups out would make its nodes load
  most of their shares again every night. Coordinators weigh the groups by size instead.
- **An absent node keeps its place,** and only its own stripes go to another group. Avoiding its whole group would take 25 of 58 nodes
  out of use for the loss of one.
- **A coordinator does not favour its own group,** since clients may be connected to only the first few nodes.

## The size of a group

The size is a setting, so the same code ran both ways. Each figure is from one run, with reuse off and no wrong answer among those replayed.

`silt bench --orders 5000000 --rate 8000 --sources 16 --tables 20 --dashboards 4 --query-nodes 24 --reuse off --warm-up 20 --measure 20 --
--set rosters.group_nodes=N`, on a machine that was too busy for its waits to mean anything:

| groups | query nodes' CPU for a dashboard | their memory | over the network |
|---|---|---|---|
| four of 6 | 412 ms | 21.1 GiB | 1.5 GiB |
| one of 24, with second holders | 597 ms | 17.9 GiB | 3.8 GiB |

`silt bench --orders 20000000 --rate 8000 --sources 16 --tables 20 --dashboards 4 --run rescale`, on an idle VM with 8 cores and 32 GiB:

| groups of the 44 | loading took | query cores | delta nodes sent | worst dashboard: before, growing, on 44, shrinking | joiners fetched, of what they hold |
|---|---|---|---|---|---|
| 4, 20, 20 (the default) | 16 s | 2.9 | 3.5 MB/s | 711, 4,452, 899, 509 ms | 1.01 |
| one of 44 | 13 s | 3.2 | 3.5 MB/s | 220, 5,695, 1,794, 455 ms | 1.00 |
| eleven of 4 | | | | it did not finish | |

Smaller groups cost less for each query, and more for each copy. With eleven copies on that machine, dashboards took up to 18 s and
nodes dropped out of their groups. We suspect that it ran out of memory, and did not confirm it. On 4 nodes the same load takes 1.0 or 1.1 cores.

We kept 24. At 200 nodes the limit of two groups for each delta node makes them about that large anyway, and a new node's share of a 28 GB
working set is then about 1.2 GB, which a link of 100 MB/s loads well within a minute. **That limit is a guess:** these streams were too light to
show what a group costs the delta nodes.

**Growing failed its bound in both runs,** which is twice the worst dashboard before it plus 100 ms. Forty processes started and loaded on the
same eight cores that served the dashboards, and acknowledgments were delayed too. A separate run found that much of this was the kernel
zeroing huge pages, which small nodes no longer use. These runs were made before that change, and before hedging.

## What second holders cost

Four nodes and the same 20 million orders on that VM, `--warm-up 20 --measure 45`, in alternating runs with `rosters.second_copy_ratio` at its default and at 0:

| | dashboard p50 | p99 | CPU for a dashboard | query nodes' memory |
|---|---|---|---|---|
| two copies | 64, 64 ms | 274, 297 ms | 267, 271 ms | 4.8, 4.6 GiB |
| one copy | 60, 65 ms | 214, 335 ms | 256, 261 ms | 4.4, 4.0 GiB |

That is about 4% more CPU and one more copy in memory, with no difference in the waits that these runs can show. It was not measured at the headline's size or rate.

## What went wrong

- **The first node of a cold fleet counted as warm,** so it would have loaded the whole working set while the others waited for it. Now
  nothing waits for a roster in which no node has loaded. This was found by reading.
- **After a restart of everything, a group with no room gained second holders,** because an unknown working set was taken for an empty one. The
  simulation found it.
- **Every node was taken to have the typical cache.** In a long run, four large nodes had been joined by forty small ones, and their group was
  dissolved as too small. A group is now judged by its own nodes if they are larger. Stripes are still not weighted by a node's size.
