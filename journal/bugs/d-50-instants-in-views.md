# D-50: A `TIMESTAMPTZ` in a view or a default changed with its reader's zone

**How it showed.** An independent review of the fix of D-20 made a view with `WHERE at >= '2020-01-01'` in Tokyo's zone. A session in UTC got other rows from it.

**Cause.** Views and defaults are kept as text, and the literal was read again in the zone of each session. PostgreSQL reads it once.

**Fix.** The planner says which literals it reads as a `TIMESTAMPTZ`, and those are stored with their offset (`ddl/instants.rs`). No format changes.

**Cost.** Such a definition is planned once or twice more, and the catalog shows the literal with its offset, as PostgreSQL's does.

**D-77.** An older view does not record the zone that it was made in: the same text was stored in Tokyo's zone and in UTC. But such a literal can be recognised, since every newer one has an offset. So that view gets `55000` until it is made again, and so does
a default that casts one or has it beside `now()`. The check uses the literals that planning notes anyway. Only if one of those has no zone, and is in a view's text too, is that view analysed by itself, to tell its literal from its reader's.
A setting that names the old zone was not built, because making the view again is no more work.

**Test.** `stored_instants.slt`, and the case of D-77, which has such a view in `tests/bugs/old-view.tar.gz`.
