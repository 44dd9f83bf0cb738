# W-45, W-46: An ALTER takes something else in a view for its table or its column

**How it showed.** In an independent review of [W-16](w-16-alter-changes-a-view.md). Under `WITH orders AS (SELECT id, price * 2 AS twice FROM orders) SELECT * FROM orders`,
`ADD COLUMN` was refused, and with a `NATURAL JOIN` the view changed (W-45). A column could not be dropped if a view had its name for an item that it
sorted by, or for a column of an inner view, subquery or `WITH` query (W-46).

**Cause.** Neither the search for uses nor the rewrite knew that a `WITH` query hides the table of its name. The search knew only the columns of tables, and
looked a subquery's sort keys up in the outer query too.

**Fix.** Both follow the scopes of `WITH` (`crates/statements/src/ddl/with_scopes.rs`). The search knows the columns that a select list spells out, and sees sort keys
once, inside their `SELECT`.

**Test.** `write_under_views.slt`.

**Later.** [W-51](w-51-whole-row-keeps-old-columns.md) was found with these.

**Cost.** None.
