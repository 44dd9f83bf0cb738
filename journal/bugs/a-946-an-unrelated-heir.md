# A-946: `UNDROP` of a copy moves the sequence of an unrelated table

**Found by** an independent test of shared sequences, by a model.

**How it showed.** `t` and its copy were dropped, and a new `t` was made like `users`. Undropping the copy moved the sequence of `users` past its end.

**Cause, by reading.** Since the fix of A-841, any borrower with the original's name and a column of that name passes for the heir.

**At first.** That fix is kept, because A-841 replaced rows, and this only skips or uses up values.

**Fix.** [Counters live in the catalog](../counters.md), so there are no heirs.

**Tests.** The cases of A-946.
