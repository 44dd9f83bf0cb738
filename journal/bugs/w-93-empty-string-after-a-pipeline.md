# W-93: An empty query left a pipeline's writes uncommitted

**How it showed.** Random sequences of messages were compared with PostgreSQL. After an `Execute` with no `Sync`, a `Query` with only a comment was answered with "idle". The write was not committed, and the next error undid it.

**Cause.** A string committed its block at its last statement, and this one has none.

**Fix.** An empty string commits too.

**Test.** The case of W-93.

**Cost.** None.
