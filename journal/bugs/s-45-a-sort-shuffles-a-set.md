# S-45, S-46: Sorting a select list that has a set

**How it showed.** `SELECT id, unnest(tags) FROM t ORDER BY id` gave each row's tags in any order, so with a `LIMIT` it gave other tags than PostgreSQL (S-45).
SQL promises no order there, but PostgreSQL keeps it, and queries rely on it. `SELECT unnest(tags) FROM t ORDER BY id` failed with `42P01` (S-46).

**The cause.** PostgreSQL sorts first and expands the sets last. DataFusion expands first, keeps only the selected columns, and has no stable sort.

**The fix.** If no key is a set, the expanded rows are numbered, and that number is the last key (`workarounds/beside_sets.rs`). A key that is not selected
becomes an item, which a query around it drops (`dialect/result_names.rs`).

**The test.** `sorted_sets.slt`.

**The cost.** Such a query numbers its rows on one thread. Sorting below the `Unnest` would be cheaper, but then `string_agg` of such a subquery would not find its order.
