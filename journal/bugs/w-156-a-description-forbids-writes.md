# W-156: Describing a query kept a `REPEATABLE READ` transaction from writing

**How it showed.** An independent tester of clients suspected it, and its fixer confirmed it. After a `SELECT` had been described and not run, a write failed with `0A000`.

**Cause.** A description pins the block's snapshot, as in PostgreSQL, and a block with a pinned snapshot was taken to have read rows.

**Fix.** The block notes that its snapshot has served only for descriptions, and a write then lets it go.

**Test.** A case in `tests/bugs/protocol/portals.py`.

**Cost.** The writes read the rows that there were at the first of them, and not at the description. Describing a query after a write is still refused, as running it is.

**Attack.** An independent tester ran 490 sequences of descriptions, reads, writes and savepoints beside another writer. None saw two snapshots, or committed a write over a newer row.
