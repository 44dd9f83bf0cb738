# W-174: `set_config` takes effect when a named portal is bound

**How it showed.** An independent tester of [W-146](w-146-a-portal-sees-later-writes.md) opened a cursor over `SELECT set_config(…)` with asyncpg. The setting changed before any row was fetched.

**Cause.** A query changes its settings when it starts. Since that fix a named portal starts at `Bind`, as any portal already did at `Describe`.

**Why it is open.** It shows only if such a portal is kept or dropped without being run, and the cursor that saw later writes was worse. A fix that let a query wait if its text names no table was built, and not kept. It went by the words of the text, and left every query with a `FROM` as it was.

**Test.** A case in `tests/bugs/portals.py`, which is expected to fail.
