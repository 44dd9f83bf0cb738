# L-200: A view does not restore into PostgreSQL if it spells a computed key in two ways

**How it showed.** An independent tester of the fix of [L-197](l-197-a-computed-key-inside-another.md) showed this rest of [L-193](l-193-a-key-that-a-view-did-not-need.md), whose page names it as a cost. PostgreSQL refuses the dump of
`SELECT id, extract(year FROM t.day) … GROUP BY id, extract(year FROM day)`, and is left with a view of one row of nulls. So it is if the two differ in the case of a name, or in inner parentheses.
It takes a grouped primary key, and an item whose type differs in PostgreSQL. The dump restores into Silt. The fix of [L-172](l-172-a-view-that-groups-by-a-key.md) caused it: `ca3d9625`'s dump restores into both.

**Cause.** `needed_keys.rs` compares expressions as they are written, so `day` counts as a column that needs the key. `pg_dump` then writes a placeholder with Silt's types, as in [L-196](l-196-views-that-are-not-restored-or-replaced.md).

**Fix.** The comparison ignores parentheses, quoting, and a table's name that one side leaves out.

**Test.** The case.

**Cost.** None that is known.
