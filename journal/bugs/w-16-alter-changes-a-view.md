# W-16, W-31: An ALTER changes what a view means

**Who found it.** The directed review of `d69194e` found W-16.

**How it showed.** A view with a `NATURAL JOIN` lost its row when one table gained a column. A name in a subquery passed to the inner table after `ADD COLUMN`, and
to the outer after `RENAME` or `DROP`. `x / 2` went from 0 to 0.5 after a widening. A view also changed when `CREATE OR REPLACE VIEW` added a column to one under it (W-31).

**Cause.** A view is text, and was rewritten only if the names of its result's columns would change.

**Fix.** `crates/statements/src/ddl/column_uses.rs` finds the columns that a view uses, and the names and wildcards that a new column could capture. The view is rewritten if any
is touched. A column that it uses cannot be dropped, or become another kind of number. A view that gains columns is treated like a table that does.
A rewritten table keeps its key for `GROUP BY`, for want of which some `ALTER`s used to be refused.

**Not chosen.** Rewriting every view would make each definition unreadable, and keep a new column out of a whole row, which has it in PostgreSQL.

**Test.** `write_under_views.slt`, and the case of W-16.

**Cost.** New refusals with `2BP01`, nearly all of which PostgreSQL has too. The uses are told from the text, so a `NATURAL JOIN` uses every column, and a name in a subquery
over a `SELECT *` may be taken for the outer table's. What an earlier `ALTER` did to a view stays.
