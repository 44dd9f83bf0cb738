# A-22: A delta node that restores a checkpoint onto a full disk passes its memory

**How it showed.** In an independent audit, a node of 1 GiB reached 1,040 MiB.

**Cause.** Only the dispatcher that follows the log stopped at the budget ([F-9](f-9-a-delta-node-cannot-spill.md)). A restore did not, nor the replay of the log's copy, nor a second dispatcher.

**Fix.** Each of them asks for room first, a restore before every stream. With none, the copy of the log is given up, since it takes the same disk. The node then waits, reports `down`, and begins
again if a later checkpoint comes. An old snapshot fails with `40001` instead of waiting.

**Test.** `audit.a_delta_node_that_restores_onto_a_full_disk_stays_within_its_memory`, which now also mends the disk, and
`a_restore_with_no_room_to_spill_stops_at_the_budget_and_goes_on_when_it_has_room`.

**Cost.** A restore that is faster than its disk waits for it.
