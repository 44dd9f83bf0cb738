# A-541: A former owner keeps its grants

**Found by** an independent test of undo and rights, by a model.

**How it showed.** A role had a grant on a table or a schema, and then came to own it. After `REASSIGN OWNED` it could still read and delete the rows. PostgreSQL leaves it nothing.

**Cause.** A change of owner left the list of grants as it was.

**Fix.** It takes the old owner's grants too. Older log entries are decided as before.

**Test.** `former_owners.a_former_owner_keeps_no_privilege`, with PostgreSQL as the judge.

**Cost.** None. Grants that an earlier release left cannot be told from meant ones, and stay.
