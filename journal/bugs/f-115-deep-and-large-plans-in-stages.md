# F-115, F-117: A deep or a large plan fails in stages

**How it showed.** `sum(k + k + …)` of sixty terms failed now and then with `42000` when it ran in stages (F-115).
`(a, b) IN (…)` of 30,000 rows took its coordinator to 1.2 GB of 1 GiB there, and failed with `53200` (F-117). One node alone answered both.

**Cause.** A worker cannot decode a plan that is nested 100 messages deep. The query then runs on one node, but only if the coordinator heard of the failure from the call that delivers the plan.
It could hear first from a call that asks for rows. And a plan is encoded for each task, which no budget counts.

**Fix.** That failure has the code `54001`, and an attempt that ends with it is run again on one node, unless it has sent rows ([F-140](f-140-a-deep-plan-after-other-rows.md)). A plan is not run in stages if its expressions, at 300 bytes a node for each of up to five workers, exceed its query's memory.

**Tests.** The cases of those ids.

**Cost.** On five nodes of 1 GiB, a query of more than about 100,000 nodes of expressions runs on one node, unless it can be gathered. A large join may then lack memory ([F-135](f-134-two-limits-were-too-low.md)).
