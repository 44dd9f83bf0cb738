# K-92: A number in an aggregate's `ORDER BY` is taken for a position

**How it showed.** `count(c0 ORDER BY 0)`, in DuckDB's tests, failed. `array_agg(a ORDER BY 1, b)` then proved to be sorted by the table's first column, and not by `b`.

**The cause.** DataFusion reads it as it reads the `ORDER BY` of a query. In PostgreSQL it is a constant.

**The fix.** `collectors::drop_constant_keys` leaves such keys out.

**The test.** `corpora.a_number_in_the_order_of_an_aggregate_is_no_position`.

**The cost.** None.
