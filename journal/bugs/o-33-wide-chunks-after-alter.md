# O-33: Many `ALTER`s of a wide table take a delta node past its memory

**How it showed.** With folding off, each `ALTER` of a table of 1,500 columns and 48 tablets was followed by a write. It passed the limit only if the writer outran the delta nodes. With those
paused meanwhile, they always did, and reached 1,260 MiB of 1,024.

**Cause.** Each write began 48 chunks, of 160 kB each that cannot spill. A writer leaves 8 MiB of such chunks out of its estimate, so the leader saw none of it until it had been applied.
Also, a vector of four rows took nearly three times the memory that it was counted for.

**Fix.** The leader charges the first rows after a `CREATE`, `ALTER` or `TRUNCATE` for the chunks that they begin. A vector in a chunk counts 256 bytes more against `delta.chunk_memory_bytes`.

**Test.** `delta.wide_chunks_that_are_begun_while_the_delta_nodes_pause_stay_within_their_memory`, and the first case.

**Cost.** Such a writer gets `53000` sooner while the delta nodes lag. The estimate takes those first rows to go to different tablets.
