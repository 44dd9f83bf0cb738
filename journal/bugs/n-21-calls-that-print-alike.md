# N-21, K-14, K-25: Columns whose names collide, and a quoted date in `VALUES`

**Who found it.** The directed review of `d69194e` found K-14.

**How it showed.** `sum((a + b) * c)` beside `sum(a + b * c)` failed with `42701`. `SELECT unnest(a), id::text` was "ambiguous". `VALUES ('2020-01-01'::date), ('2020-01-02')` failed with `42804`.

**Cause.** DataFusion's name for a call leaves out parentheses, casts and subqueries. It keeps an item beside the column that it is named after, below a set. It takes a quoted literal for a text.

**Fix.** `workarounds/lookalike_calls.rs` numbers the later of two such calls. `dialect/result_names.rs` hides the name of such an item. `dialect/quoted_cells.rs` hides the literal until its column has a type.

**Test.** `grammar.slt`.

**Cost.** None. Two keys of `GROUP BY` that print alike still fail with `42701`, which is Q-21.
