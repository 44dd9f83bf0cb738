# W-146: A portal saw the writes that followed its `Bind`

**How it showed.** An independent tester of clients opened a cursor with asyncpg, deleted the table's rows, and fetched none. Also, a portal sent rows in a failed block, and one of a `FETCH` took more rows at each `Execute`.

**Cause.** A query began at its portal's first `Describe` or `Execute`.

**Fix.** The query of a named portal starts at `Bind`, and that of the unnamed one before another portal is run. `Execute` is refused in a failed block, and a `FETCH` runs once.

**Test.** Two cases in `tests/bugs/protocol/portals.py`.

**Cost.** A named portal holds its snapshot and its query from `Bind`. A second `Execute` of a `FETCH` gets `55000`, where PostgreSQL sends no rows.

**Attack.** An independent tester tried 60 open cursors, savepoints, timeouts and later writes, and found [W-174](w-174-a-portal-changes-a-setting-at-bind.md).
