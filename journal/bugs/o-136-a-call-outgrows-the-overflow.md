# O-136: One call that outgrows the overflow takes a node past its memory (open)

**How it showed.** With an `engine.spill_bytes` of 64 MiB, a cross join repeated an array of 160 kB for each of 8,000 rows. The query got `53200`, but its node of 1 GiB had 1,403 MiB resident meanwhile (P67).
Under a control group's limit, the kernel would have ended it (P66). With the default of 32 GiB, it takes a call of that size, or a disk with less room than the call needs.

**Cause.** One call into Arrow cannot be interrupted, and Rust's allocator cannot refuse it without ending the process. So a query that has failed gets its large blocks from
[the overflow](../../docs/architecture/memory.md#the-backstop), which is a file, and from the heap once that is full.

**Why it is open.** The allocator has nothing else to give. To stop the thread instead would keep its locks and its memory for ever. So each such call must work out its size first, as `||`
has done since [X-8](x-8-memory-in-no-budget.md), and many of the calls are DataFusion's own.

**What was tried.** A build cut the right side of a cross join into batches of 64 rows if the left side had arrays. The query of the case then succeeded, with 196 MiB resident at most.
But two queries with no join still took the node to about 1,300 MiB, where the test ended it: a subscript of a subquery's array, and a `CASE` that gives that array. Each expands a constant for every row of a batch.
So the change was not kept. It mends one call of many, and that call is one by which the tests reach the overflow.
To let the overflow outgrow `engine.spill_bytes` would pass the case, but would break that setting's promise and not help on a full disk. So it was not built.

**Fix, in part.** A plan's constants are measured before it runs, and its batches are shortened so that a copy for each row fits. Windows and rows that were computed beforehand keep to that length too.
A join measures the widest row of the side that it holds, and cuts the other side's batches. So the three queries above are answered. A hash join gathers its output again, so it only fails in time, with `53200`.

**Cost.** A query whose constants have 200 kB runs in batches of 45 rows on a node of 1 GiB, even if it would never have copied them. A join that carries a result of `string_agg` has batches of 64 rows, as one with arrays did. Each query's plan is walked once more. [A-642](a-642-array-parameters-shorten-batches.md) has the only timings.

**Rejected.** The allocator could refuse a failed query's block, and `set_alloc_error_hook` could unwind from there. A small program showed that this works, and it would end every such call.
But that function is unstable, and the project builds on stable Rust alone.

**What is left.** A hash join copies a large value of its streamed side once for each row that it matches, up to a whole batch. The length of its batches is fixed before either side is seen.

**Tests.** The cases of O-136. `memory_that_nothing_reserves_fails_its_query_and_not_the_node` now reaches the overflow by that join, and asks for the answers of the two queries that it used before.
