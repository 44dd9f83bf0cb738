# OS-3: `count(a ORDER BY b)` leaves out rows whose `b` is null

**Who found it.** An independent test, by a model, which followed DataFusion's bug reports.

**How it showed.** PostgreSQL counted 32 rows, and Silt 21. With `GROUP BY`, `count` and the three bit aggregates got `XX000`.

**Cause.** DataFusion hands an aggregate its sort keys as further arguments, unless it has declared that it ignores them. These had not.

**Fix.** The planner drops their order, as it did for `min` and `max`. Every listed aggregate was then compared with PostgreSQL, with an order, `DISTINCT` and `FILTER`, and with groups and without. That added `median`.

**Cost.** None.

**Test.** `ordered_aggregates.an_order_changes_no_total`.
