# A-356: Queries of the past fill the disks with old key indexes

**How it showed.** An independent test of disks, by a model, read nine snapshots of a table. The next fold took both delta nodes down.

**Cause.** Rehydrated tablets hold their files' key indexes, which no bound counts.

**Fix.** They are all dropped when the disk refuses an index. One that is being filled fails if that lasts 3 s. A fold that met the full disks [is run again](c-22-key-indexes-fill-the-disks.md).

**Test.** The cases of A-356.

**Cost.** That one fold, and the next query of each snapshot fetches it again.
