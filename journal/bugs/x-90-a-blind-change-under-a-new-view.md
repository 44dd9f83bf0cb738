# X-90: A column took over a name in a view that had yet to commit

**How it showed.** An independent review attacked the fix of [X-82](x-80-more-ways-to-take-over-a-name.md) with the commits in the other order. One role made a view over another's view, in a
transaction. Before that committed, the other role made a view further down unplannable and gave it a new column. Both commits succeeded, and the new view showed the row that it should hide.

**Cause.** The check of such a change sees only committed views, and `CREATE VIEW` relied only on the relations that it names.

**Fix.** It also relies on the definition of every table and view of another role under those, however indirectly. The kinds of premise are the old ones.

**Test.** The case of X-90.

**Cost.** A `CREATE VIEW` gets `40001` if one of those is altered or replaced before it commits, even harmlessly. A role that owns all of them sees no change, unless it [replaces a view](x-95-a-blind-change-under-a-replaced-view.md).
