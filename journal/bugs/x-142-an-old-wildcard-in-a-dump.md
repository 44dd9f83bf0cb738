# X-142: An old view with `(t.*)` changes when it is dumped and restored

**How it showed.** An independent tester found it while attacking [X-134](x-134-a-wildcard-in-parentheses.md) and [X-137](x-137-more-wildcards-in-parentheses.md), whose fixes caused it. `ca3d9625` made these views, which are in `tests/bugs/old-wildcards.tar.gz`:

- `SELECT (t.*) FROM t` has one column, and once restored it has those of `t`.
- `SELECT a FROM t WHERE ROW((t.*)) IS NOT NULL` shows a row that has a null, and once restored it does not.

A view with `(t.*) IN (SELECT (s.*) …)` is not restored at all. An upgrade alone changed none of some 80 views, and those that this version makes were restored as they were.

**Cause.** A stored view keeps the meaning that it had, but a dump has its text, which a restore reads as a client's. The restored view means what that text does in PostgreSQL.

**Fix.** Its definition is shown with `coalesce(t.*)`, under the old name of its column. That is one value in both systems, and unlike a bare `t` no column can capture it. A dump that was made before this still changes.

**Test.** The case.
