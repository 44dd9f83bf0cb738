# L-196: Three kinds of views cannot be restored or replaced (open)

**How they showed.** An independent tester of the fixes of L-172, L-177 and L-191 found them. Each reports an error.

1. A view that needs a key is dumped as a placeholder, which is replaced later. Between Silt and PostgreSQL, in either direction, that fails if they give an item different types, as they did `sum` of a `BIGINT`, and still do a cast to `name`.
   The placeholder stays, and has one row of nulls. Before [L-172](l-172-a-view-that-groups-by-a-key.md) was fixed, such a view of Silt's was not restored at all.
2. A view does not restore if it has the whole row of a renamed table, and names that table with its schema beside a namesake. The fix of [L-191](l-191-a-renamed-table-in-a-definition.md) caused this.
3. If `w` has `'v'::regclass`, then `v` cannot be replaced by a query of `w`, since it would depend on itself. The fix of [L-177](l-177-a-regclass-in-a-view.md) caused this.

**What was tried.** Nothing. The first needs PostgreSQL's types for every function. The fixes behind the other two stay, because what they fixed were wrong answers.

**Test.** A case for each, which is expected to fail.
