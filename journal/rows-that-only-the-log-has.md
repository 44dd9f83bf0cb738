# Rows that only the log has

**The problem.** A checkpoint lets the log go. Twice it did so while the log had the only copy of some rows: those of a table that had just been dropped
([H-1](bugs/h-1-scaling-loses-a-dropped-table.md), [H-11](bugs/h-11-a-passing-fault-ends-an-undo.md)), and those of a file that the store had lost
([C-14](bugs/c-14-a-lost-file-is-not-made-again.md)). Both chose availability, because nothing could have ended the wait.

**What both needed.** The last checkpoint and the log have every state that a tablet has been in since. So any delta node can replay a private copy, and the wait has an end.
Only the chosen options were built. The others were thought through.

| for a departed table | |
|---|---|
| A node may not retire while a departed table names it | It mends scaling, but not lost nodes, and retirement would wait for the store. |
| Departed tablets are placed and moved as live ones are | Placement, the feed's filter and rebuilds would all have to know them. |
| **Any node replays them when it is asked for their packs** | Chosen. It costs nothing unless the replicas are gone. |

| for a lost file | |
|---|---|
| The runner keeps its output on disk until the next checkpoint | Every fold would write its bytes twice, and a restart would lose them. |
| The log takes the swap back | Later tombstones name positions in the file, and every cache would have to follow. |
| **The job is run again, and must give the same bytes** | Chosen. The catalog's checksums prove the result, and nothing else is told. |

A job does not record the size at which its files were to end. So the second run ends a file where it has the rows and the length of an original.

**A damaged table.** A departed table was at first given up once its replays had met damage for five seconds. An audit put the object back just after that, and the rows were gone.
No longer wait is right either, since only an operator knows whether a copy exists. So now only `DROP UNSAVED TABLES` gives it up, and the catalog notes the damage so that `UNDROP` can name the object.
The cost is that dropping a damaged table stops checkpoints until someone decides. Carrying it, as a live damaged table is carried, would not, but `UNDROP` cannot apply saved steps. That was not built.

**What is left.** Another build, or other memory for jobs, may give other bytes. The log is then kept, and an operator decides.

**The attack on a damaged table.** A model that had not written it dropped a healthy table after a damaged one. That one was saved, and outlasted `DROP UNSAVED TABLES`, but its `UNDROP` waited in silence until then.
`RESTORE TABLE` over a damaged table stopped no checkpoint.
