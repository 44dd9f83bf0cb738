# Why a delta node held six times its delta

## The problem

At full size each delta node held 6 to 8.5 GiB around a delta of under 1 GB, and the pair crept from 12 to 17 GiB in half an hour.
[The first load](first-load.md) had noted the same floor, and 148 threads.

## How we found it

Both replicas apply the same stream, so one cluster compares two settings: each delta node was started in a different way. On an
8-core VM, at 400,000 changes a second after 8 million orders, with 24 async threads as on the large machine. The node's own
count of delta, retained chunks and index pages was 1.0 GB throughout. These are resident sizes after two minutes, one run each
unless more are given.

| | threads | GB |
|---|---|---|
| As it was: freed memory is kept for 30 s | 87 | 4.3 |
| Without huge pages | 90 | 4.3 |
| Kept for 3 s | 88 | 3.6 |
| Given back at once, and no huge pages; a quarter more CPU | 72 | 2.0 |
| At most 8 blocking threads | 37 | 2.8 |
| The same, and 4 async threads | 17 | 2.5 |
| 4 async threads, and no bound on the others | 60 | 4.0 |
| 4 async threads, and a pool of 64 that wakes its first idle thread | 73 | 3.8, 3.7, 3.7 |
| **4 async threads, and at most 16 others** | 25 | **2.8, 2.9, 3.0** |

We saw no sign of a leak, though these runs were short. About 2 GB is in use: the second gigabyte would be builders, tables' slack
and jobs. The rest follows the number of threads. mimalloc starts each thread's search for free memory at a different place, to keep
them out of each other's way. Tokio's blocking pool gives work to each of its threads in turn, so none of those that a burst started
is ever idle long enough to end. Between them they keep in use every address that the first load touched.

## What we chose

A delta node has an async thread for every eight cores, at least four, and 16 foreground threads, of which apply takes at most ten.
The pool is its own, so a store in a local folder cannot fill it. Reads waited no longer than on the other replica, under five
dashboards a second. The cost: a local disk that hangs can now take all 16, and then stops that node's apply and reads.

We expected the pool that wakes its first idle thread to do as well with no bound, and were wrong. Bursts still reached every
thread. It came in `86c9ebd`, and went in `4ddcde3`, "Bound a delta
node's foreground threads instead".

## What is left

Some of the creep is real, and bounded: the index cache fills to its 1 GiB as old keys are touched, and small tables wait up to an
hour for a fold. Over four minutes on the VM both nodes went from 2.7 to 3.0 GB, as their own count rose by 0.3. The half-hour
run has not been repeated. Query nodes have the same allocator and more threads.
