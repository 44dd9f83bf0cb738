# W-174: `set_config` takes effect when a named portal is bound

**How it showed.** An independent tester of [W-146](w-146-a-portal-sees-later-writes.md) opened a cursor over `SELECT set_config(…)` with asyncpg. The setting changed before any row was fetched.

**Cause.** A query changes its settings when it starts. Since that fix a named portal starts at `Bind`, as any portal already did at `Describe`.

**Fix.** The query still starts at `Bind`, so it has its snapshot. But the changes that it asks for stay with its cursor until its rows are first wanted. An earlier attempt, which let the query wait if its text named no table, was not kept.

**Tests.** The cases, in `tests/bugs/protocol/portals.py`.
