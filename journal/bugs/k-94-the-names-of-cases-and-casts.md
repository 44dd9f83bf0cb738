# K-94: Some `CASE`s and casts have other names than in PostgreSQL, which can change an order

**How it showed.** The names of results were compared with PostgreSQL's. `SELECT CASE … ELSE b::int END FROM t ORDER BY b` is sorted by the result there, because that is called `b`. Silt called it `case`, and sorted by the column.

**The cause.** A `CASE` takes the name of its `ELSE`, and a cast that of its operand, unless that is only the name of a type or `case`. Silt had a part of this rule.

**The fix.** `syntax/src/names.rs` tells strong names from weak ones. Views are kept as text, so their columns would have been renamed. A stored view is therefore read by the old rule, and a new one is stored with an alias wherever the two differ.

**The tests.** `corpora.a_case_and_a_cast_have_the_names_of_postgresql`, and `a_stored_view_keeps_the_names_that_its_columns_had`.

**The cost.** The old rule stays, as `Naming::Stored`. `CREATE OR REPLACE VIEW` of an old view with such a column needs an alias that gives the old name.
