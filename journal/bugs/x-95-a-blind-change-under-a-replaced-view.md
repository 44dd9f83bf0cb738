# X-95, X-96: Two more ways for a blind change to pass a view by

An independent review attacked the fix of [X-90](x-90-a-blind-change-under-a-new-view.md). Both showed a row that another role's view should hide.

**X-95.** The role replaced a view of its own, under the other role's, so that it read more of its own views. Before that committed, it gave one of those a new column from a second session.
`CREATE VIEW` relied only on the relations of other roles. One that replaces a view now relies on all that is under it, since it may have anyone's views above it.

**X-96.** A blind change is allowed by who owns the views above, but its commit relied only on their names and texts. So one could meanwhile be given to another role, or be made again by one.
It now relies on their owners too.

**Tests.** The cases of those ids.

**Cost.** `CREATE OR REPLACE VIEW` of an existing view gets `40001` inside a transaction if anything under it is altered or replaced before it commits, whoever owns that. The kinds of premise are the old ones.
