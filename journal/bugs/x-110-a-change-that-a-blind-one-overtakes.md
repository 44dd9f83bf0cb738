# X-110, X-111: A change that a blind one overtook showed hidden values

**How it showed.** An independent review asked what rule the fixes from [X-70](x-70-column-takes-over-a-name.md) to [X-96](x-95-a-blind-change-under-a-replaced-view.md) amount to, and found two places
that broke it. In both, a role held a harmless change back in a transaction and made a blind one from another session. Another role then made a view above them, and the first change committed.

- **X-110.** It replaced a view by one with the same columns. Meanwhile that view had gained a column, which it now lost. The name in the view above then meant a hidden column.
- **X-111.** It added a column that a `NATURAL JOIN` already had from its other side. Meanwhile that side had lost it, so the join gained it, and it took over a name in the view above.

**Cause.** DDL plans a view to learn its columns, but its commit did not rely on all that had decided them.

**Fix.** It does now, and `ddl/view.rs` opens with the three rules. A replacement relies on all that is under the old text as well as the new. A change of names under a view that matches columns by name
relies on all that is under that view. In any other view, what one relation contributes does not depend on another, so two tables under it can still be altered at once.

**Tests.** The cases of those ids. Random interleavings of three sessions' DDL with another role's `CREATE VIEW` showed X-110 once in 217 rounds, and nothing in 511 after the fix.

**Cost.** `40001` in those two situations, inside a transaction. The kinds of premise are the old ones.

**Not done.** Storing the columns that each view sees would make the planner the guard, whatever DDL does. But older views have no such record, so these rules would have to stay beside it.
