# F-5: A damaged spill file gives a wrong answer

**Who found it.** The directed review of `d69194e`.

**How it showed.** One bit was flipped in a sort's spill file while its cursor was open. The query returned a wrong number.

**Cause.** Operators spilled to DataFusion's own files, which are plain Arrow IPC.

**Fix.** They spill through [`spill`](../../crates/spill/src/lib.rs), which keeps the length and checksum of each block in
memory. A block that differs or is missing fails the query with `XX001`, before any of it is decoded.

**Test.** The case `a_damaged_spill_file_gives_no_wrong_answer`.

**Cost.** One more copy and a hash of what is spilled, 128 KiB for each file that is being written, and 24 bytes for each block.
