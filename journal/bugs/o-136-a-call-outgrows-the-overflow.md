# O-136: One call that outgrows the overflow takes a node past its memory (open)

**How it showed.** With an `engine.spill_bytes` of 64 MiB, a cross join repeated an array of 160 kB for each of 8,000 rows. The query got `53200`, but its node of 1 GiB had 1,403 MiB resident meanwhile (P67).
Under a control group's limit, the kernel would have ended it (P66). With the default of 32 GiB, it takes a call of that size, or a disk with less room than the call needs.

**Cause.** One call into Arrow cannot be interrupted, and Rust's allocator cannot refuse it without ending the process. So a query that has failed gets its large blocks from
[the overflow](../../docs/architecture/memory.md#the-backstop), which is a file, and from the heap once that is full.

**Why it is open.** The allocator has nothing else to give. To stop the thread instead would keep its locks and its memory for ever. So each such call must work out its size first, as `||`
has done since [X-8](x-8-memory-in-no-budget.md), and the joins are DataFusion's own. That has not been tried.
To let the overflow outgrow `engine.spill_bytes` would pass the case, but would break that setting's promise and not help on a full disk. So it was not built.

**Test.** The case of O-136 is expected to fail. `memory_that_nothing_reserves_fails_its_query_and_not_the_node` shows the same join within the limit, when the overflow has room.
