# Sharing a load among waiters

**The problem.** One chaos run of 25 left nine statements unanswered ([seed 8901](chaos-and-fuzzing.md)). Six places shared a
load through `futures::future::Shared`: the store's cache, the reader's prefixes, a table's list of parts, a scan's survey,
the small tables of a fused join, and the agenda of reused aggregates. The waiters of a `Shared` take turns to poll it:

1. Waiter A is polling the load. Its fetch completes on another thread, which wakes A and B.
2. B is polled, finds that A is still inside the load, and goes back to sleep.
3. A's poll returns `Pending`. A has been woken, so it would poll again, but it is cancelled first. Nothing wakes B.

The same happens if A stays alive but is not polled, as a stream under backpressure is not. The log's and the delta's
clients share no futures. They hand requests to a task through a channel.

| option | why not, or why |
|---|---|
| A load wakes itself every 500 ms (`2a56e0a`) | It turns a hang into a delay, costs a timer for each load, and covered one place of six. |
| A waiter that leaves passes the wake-up on | It does nothing for a waiter that stays and is not polled. |
| `tokio::sync::OnceCell`, or a cache library's guard | One waiter owns the load, so the others wait for as long as it is not polled. |
| **The load is a task, and waiters only wait for its result** | Chosen. No waiter has a duty to another, so there is no hand-over to get wrong. |

[`Flight`](../crates/host/src/flight.rs) is that design. We had [rejected a task](cache.md) because a cancelled query would
leave its reads running. That was a wrong guess: the task is aborted when its last waiter goes. The first waiter polls the
load once before it spawns it, so a load that finds everything in memory needs no task. A chain of loads also no longer
polls through to its first link, so the wrapper that prevented exponential polling is gone.

The cost is that a load stays on the runtime of its first waiter. A small query that joins a large query's load waits for
the large queries' threads. We have not measured that, or the cost of the spawn.

## Exploring the interleavings

Loom and shuttle see only their own locks and atomics, and the race is inside `futures` and Tokio. The simulation runs one
poll at a time, so it cannot show the race either. So [`explore`](../crates/host/src/simulated/interleavings.rs) is a small
model checker of our own. It tries every order of polls, completed fetches, task runs, cancellations and waiters that are no
longer polled, with up to two steps in the middle of a poll. It does not explore the inside of Tokio's `SetOnce`.

The first two tests use only what the old code had too, and were run on it unchanged, with the self-wake in place:
`cargo test --workspace any_interleaving -- --nocapture`.

| test | at `1ec471a` | now |
|---|---|---|
| The store's cache, two callers | **Hangs** in schedule 179 | All 8,768 schedules pass |
| The reader's prefixes, two readers | **Hangs** in schedule 551: `Poll(1), Complete(0), Poll(0), Cancel(1)`. Only the 500 ms timer would have ended that. | All 4,839 pass |
| `Flight` alone, three waiters and two faults | | All 86,052 pass |

A fourth test keeps the checker honest: it must find the hang in a bare `Shared`. Clippy now refuses `.shared()`.

**What this does not show.** That this race caused seed 8901 is still likely and unproved, because that run left no stacks.
DataFusion's own joins still share their build side through a `Shared`, among the partitions of one query. By reading, they cannot lose a wake-up,
because step 3 cannot happen. A partition that waits for the build side has returned no row, so no limit has ended it and no consumer is holding it back. Each
operator above it waits for it alone, in a task of its own, and polls it again when it is woken. `InterleaveExec` would not, but only a rule that is turned off
makes one. Such a partition is dropped only with its whole attempt. If that reading is wrong, the query fails with `40001` after `engine.stall_timeout`.

## Saying what a statement waits for

So that the next hang leaves a trace, a statement that makes no progress for a minute logs its waits
([`stall.rs`](../crates/host/src/stall.rs)). Each wait is a node in a tree that is read from outside the tasks that wait, so
the report also works when a wake-up has been lost. A shared load has a subtree of its own, which appears under every
statement that waits for it. Progress is noted explicitly (a block read, a piece staged, bytes to or from the client), because
counting finished requests would make an endless retry look healthy. A long sort, or a spread query whose workers send nothing
for a minute, is therefore logged although it is working.
