# L-199: `DISTINCT ON` a constant key cannot be sorted by it (open)

**How it showed.** An independent tester of the fix of [L-195](l-195-a-constant-key-in-distinct-on.md) found it. `SELECT DISTINCT ON ('a'::text) … GROUP BY ROLLUP ('a'::text, k) ORDER BY 'a'::text` gets `42000`. `ca3d9625` answers it.

**Cause.** Since [L-181](l-181-two-forms-of-dumped-views.md) the key is marked in `ORDER BY`. In `DISTINCT ON` it is marked only inside `GROUPING`, so the two no longer match.

**What was tried.** Nothing was built. Marking it there would add a row for the sets that lack the key, as `ca3d9625` did and as `DISTINCT ON (1)` of such an item still does. PostgreSQL 15 takes it for a constant, and gives one row.

**Test.** The case, which is expected to fail.
