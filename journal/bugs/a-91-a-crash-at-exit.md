# A-91: A command can crash as it exits

**How it showed.** In an independent audit, `silt status` died with `SIGSEGV` once, among thousands of calls on a busy machine (P64). The kernel placed the fault in `pthread_detach`.

**Cause.** [`process.rs`](../../crates/silt/src/process.rs) ended with `shutdown_background`, which tells the runtime's threads to exit and then detaches them. glibc reads a thread's descriptor after it has marked
the thread as detached. If the thread exits in between, its stack, which holds the descriptor, may be gone: stacks of 32 MiB are too large for glibc to keep more than one.

**Fix.** A process exits without shutting its runtime down. The threads of a query node's pools are joined, by a thread of their own.

**Test.** The case of A-91 makes that gap wider, with a wrapper of `pthread_detach`. Without it, 1,597 calls did not crash.
It runs a command, and no node. For the pools there is `dropping_a_pool_neither_waits_for_its_threads_nor_detaches_them`.

**Cost.** None.
