# L-198: A view does not restore if a grouped alias is also a joined table's column

**How it showed.** An independent tester of the fix of [L-193](l-193-a-key-that-a-view-did-not-need.md) found it. Where `o` has a column `n`, the dump of
`SELECT c.id, lower(name) AS n FROM c JOIN o … GROUP BY c.id, n` gets `42803`, in Silt and in PostgreSQL. So does that of a view whose `FROM` gives a column that name. `ca3d9625` does the same.

**Cause.** `needed_keys.rs` knows only the keyed table's own names, so that fix takes `n` for the alias. It leaves the item out, and `pg_depend` lacks the key.

**Fix.** [Views that need no key](../views-that-need-no-key.md) removed that pass.

**Test.** Its case in `tests/bugs/dumps/restores.py`.
