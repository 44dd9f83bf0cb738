# Y-21: A database that had gone back was followed in silence

Found by a model, while it fixed Y-1 and C-4. Its undone rows stayed.

**Cause.** Positions were not compared.

**Fix.** An early position with a new time stops the source once. The time is kept, so `RESUME` and later copies go on.

**Test.** The cases of Y-21 in `tests/bugs`.

**Cost.** A move to a new server with lower positions needs a `RESUME`, unless MySQL's GTIDs show that nothing was lost.
