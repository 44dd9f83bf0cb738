# A-357: A dropped table whose key indexes no longer fit is not saved (open)

**How it showed.** An independent test of disks, by a model, dropped a table and at once went from four delta nodes to two. The replay of its last rows filled their disks, and another table's next fold took one down.

**Cause.** The replay fetches the key indexes of all the lacking tablets at once, and holds them until they are saved.

**Fix, in part.** Since [C-22](c-22-key-indexes-fill-the-disks.md), such a replay gives up when the disk is full, and no fold swaps onto two full disks.

**Still open.** No checkpoint finishes until there is room, or the rows are given up. Replaying a few tablets at a time, or having retiring nodes wait for the save, would mend it. There was no time to try either.

**Test.** The case of A-357 is expected to fail. `saving_a_dropped_table_stops_no_other` holds.
