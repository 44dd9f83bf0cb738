# W-15: A value in a VALUES list is changed to suit its neighbours

**Who found it.** The directed review of `d69194e`.

**How it showed.** `'7.25'` beside `10.5` became 7.3. In an `INSERT` with a `WITH`, `'007'` beside `1` was stored in a text as `7`.

**Cause.** DataFusion read the quoted literal as the decimal type of the other rows. An `INSERT` with a `WITH` sent its whole list to the engine.

**Fix.** A quoted literal keeps its own digits, and widens the column. An `INSERT` evaluates its `VALUES` by their columns' types with or without a
`WITH`. With `ORDER BY` or `LIMIT` the list is still a query, as it is in PostgreSQL.

**Test.** `exact_values::a_written_value_does_not_depend_on_its_neighbours_or_its_route`.

**Cost.** One more query is planned for such an `INSERT`, to check its `WITH`. A computed text beside a decimal in `VALUES` is refused,
as PostgreSQL refuses it.
