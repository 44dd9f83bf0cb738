# L-201: A view does not restore if its subquery repeats an outer computed key

**How it showed.** An independent tester of the fix of [L-197](l-197-a-computed-key-inside-another.md) showed this rest of [L-172](l-172-a-view-that-groups-by-a-key.md), which [L-193](l-193-a-key-that-a-view-did-not-need.md)'s page names as a cost. The dump of
`SELECT (SELECT n + 1 FROM t AS x GROUP BY x.id) FROM t GROUP BY n + 1` gets `42803`, in Silt and in PostgreSQL. `ca3d9625` does the same.

**Cause.** `needed_keys.rs` leaves the outer key out of the subquery too, where `n` is another table's column. So `pg_depend` lacks the primary key, and the view is created before it.

**Fix.** [Views that need no key](../views-that-need-no-key.md) removed that pass.

**Test.** Its case in `tests/bugs/dumps/restores.py`.
