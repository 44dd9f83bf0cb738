# F-134, F-135: Two new limits fail queries that the last release answered

**How it showed.** An independent review compared the fixes of [F-110](f-110-nested-subqueries-never-end.md) and [F-117](f-115-deep-and-large-plans-in-stages.md) with the last release.
A list of 3,000 values below fourteen levels of subqueries, which had taken ten seconds, got `54001` (F-134).
A join with a list of 110,000 values, which two nodes of 1 GiB had answered together, ran on one of them and got `53200` (F-135).

**Cause.** The first limit lay at a few seconds of work. The second had been measured on five nodes, but a plan is copied once for each worker.

**Fix.** The first limit is eight times as high. The second counts the workers, up to five. On five nodes the last release failed with that list too.

**Tests.** The cases of those ids.

**Cost.** A query just below the first limit can outlive its cancel by about a minute, which is part of [F-112](f-112-planning-that-goes-on.md).
