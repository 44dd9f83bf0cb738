# CN-1: Each source keeps the buffer of its largest row

**It is not fixed yet.**

**Who found it.** An independent test of clients and connectors, by a model, at `89f9c351`.

**How it shows.** Thirty sources each got one value of 10 MB, one at a time. After the 24th, the idle node of 1 GiB answered even `SELECT 1` with `53000`, until a source was paused.

**Cause,** as read. `source/src/socket.rs` grows its buffer to fit a message and never shrinks it. That memory is in no budget.

**Case.** `source_limits.sources_give_back_the_memory_of_a_large_row`, which is expected to fail.
