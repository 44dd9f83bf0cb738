# E-3: In the past, a view runs its new owner's query with its old owner's rights

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** A role was given a superuser's view, pointed it at a table, and read a row that was deleted before his grant.

**Cause.** Today's definition was given the owner of then.

**Fix.** The owner of then lends its rights only if the text and the relations are unchanged. Always taking today's owner was simpler, but `REASSIGN OWNED` would then close every view's past to its readers.

**Tests.** The cases of E-3 in `tests/bugs`.

**Cost.** None.
