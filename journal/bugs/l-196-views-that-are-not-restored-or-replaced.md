# L-196: Three kinds of views cannot be restored or replaced

**How they showed.** An independent tester of the fixes of L-172, L-177 and L-191 found them. Each reports an error.

1. A view that needs a key is dumped as a placeholder, which is replaced later. Between Silt and PostgreSQL, in either direction, that fails if they give an item different types, as they did `sum` of a `BIGINT`, and still do a cast to `name`.
   The placeholder stays, and has one row of nulls. Before [L-172](l-172-a-view-that-groups-by-a-key.md) was fixed, such a view of Silt's was not restored at all.
2. A view does not restore if it has the whole row of a renamed table, and names that table with its schema beside a namesake. The fix of [L-191](l-191-a-renamed-table-in-a-definition.md) caused this.
3. If `w` has `'v'::regclass`, then `v` cannot be replaced by a query of `w`, since it would depend on itself. The fix of [L-177](l-177-a-regclass-in-a-view.md) caused this.

**Fix, in part.** Silt lets a placeholder be replaced by a view of other types, and reads its `COLLATE` after a cast. That closes the first for restores into Silt. For the second, a definition gives namesakes aliases only if their bare names would find other tables.
One that needs those aliases, and has a whole row too, is still refused.

A restore into PostgreSQL still failed for a `name`, a `regclass` or its like, or a `COLLATE`: these differed among 29 kinds of item. Listing such a column as a `name` was tried, and PostgreSQL then refused its collation.
Silt does not follow collations. So a view whose text may have such an item is now shown with the selected columns in its `GROUP BY`. It then needs no key, and gets no placeholder.
The cost is that its definition is not shown as it was written.

**The rest.** That left a `JSON`, and [the forms that only the planner could complete](a-780-an-alias-that-looks-like-a-type.md). [Views that need no key](../views-that-need-no-key.md) closed the first kind for all.
The third needs a catalog whose views may depend on each other in a circle, and is a documented refusal.

**Test.** A case for each, and `tests/bugs/dumps/generated_views.py`.
