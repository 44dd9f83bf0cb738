# D-50: A `TIMESTAMPTZ` in a view or a default changed with its reader's zone

**How it showed.** An independent review of the fix of D-20 made a view with `WHERE at >= '2020-01-01'` in Tokyo's zone. A session in UTC got other rows from it.

**Cause.** Views and defaults are kept as text, and the literal was read again in the zone of each session. PostgreSQL reads it once.

**Fix.** The planner says which literals it reads as a `TIMESTAMPTZ`, and those are stored with their offset (`ddl/instants.rs`). No format changes.

**Test.** `stored_instants.slt`.

**Cost.** Such a definition is planned once or twice more, and the catalog shows the literal with its offset, as PostgreSQL's does.

**What is left.** An older view does not record the zone that it was made in, so it is read as before. That is D-77, whose case has such a view in `tests/bugs/old-view.tar.gz`.
No fix is possible: the same text is stored whether it was made in Tokyo's zone or in UTC. Reading it in one fixed zone would break the view that is made and read in another, which is right today.
