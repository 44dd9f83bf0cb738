# A-523: A pooled connection is spoiled by the loss of no temporary table

**How it showed.** An independent test of poolers, by a model, paused a node behind PgBouncer. Every later client of a connection that had once had a temporary table got `55000`.

**Cause.** The session knew only that its temporary schema had been made and was gone.

**Fix.** Each commit of DDL notes whether the schema is empty, and nothing is lost with an empty one.

**Test.** Its cases in `tests/bugs/protocol/pooled_sessions.py`.

**Cost.** None.
