# K-45: `set_config('TimeZone', …)` took effect only after its query

**How it showed.** `SELECT set_config('TimeZone', 'Asia/Tokyo', false), at::text, at FROM t` gave both times in the old zone.

**Cause.** A query has one zone, which is fixed when it is planned.

**Fix.** The planner notes where a query that may call `set_config` uses the zone. The result is printed in the new zone. If the items after the call use it, the session runs the
query again in that zone, and sends the second result. Its rows were being held back anyway.

**Test.** `rare_forms.slt`.

**Cost.** Such a query runs twice. One that changes the zone and also uses it before the call, in another clause, in a subquery or to read a literal is refused with `0A000`. In PostgreSQL most of
those see the old zone for their first row and the new one for the rest.
