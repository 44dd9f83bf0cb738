# L-200: A view does not restore into PostgreSQL if it spells a computed key in two ways (open)

**How it showed.** An independent tester of the fix of [L-197](l-197-a-computed-key-inside-another.md) showed this rest of [L-193](l-193-a-key-that-a-view-did-not-need.md), whose page names it as a cost. PostgreSQL refuses the dump of
`SELECT id, extract(year FROM t.day) … GROUP BY id, extract(year FROM day)`, and is left with a view of one row of nulls. So it is if the two differ in the case of a name, or in inner parentheses.
It takes a grouped primary key, and an item whose type differs in PostgreSQL. The dump restores into Silt. The fix of [L-172](l-172-a-view-that-groups-by-a-key.md) caused it: `ca3d9625`'s dump restores into both.

**Cause.** `needed_keys.rs` compares expressions as they are written, so `day` counts as a column that needs the key. `pg_dump` then writes a placeholder with Silt's types, as in [L-196](l-196-views-that-are-not-restored-or-replaced.md).

**What was tried.** Nothing. Names would have to be resolved before they are compared. The fix of L-172 stays, because without it no view that needs a key is restored.

**Test.** The case, which is expected to fail. It uses a cast to `name`, because `extract` now has PostgreSQL's type.
