# The journal

One page for each design decision: the problem, the options with their numbers, what failed, and the wrong guesses.
Pages are written at the time and not kept current; [the tour](../docs/architecture/README.md) says how things are now.
Many early figures come from a machine that was busy with other work, and say so.

**The shape of it**
- [Five places where the first design was made simpler](simpler-than-designed.md)
- [One form for columns, and two counts for a snapshot](one-form-for-columns.md)
- [A cluster on one machine](local-cluster.md), and [nodes that come and go](nodes-come-and-go.md)
- [Delta nodes at size](delta-nodes-at-size.md): open files, slow links and balance
- [Slow links, again](slow-links.md): why a delta node is never overtaken
- [Slopes and limits](slopes-and-limits.md): slowing writers gradually, and the memory of delta nodes
- [What stopped an independent reader](an-independent-reader.md) of the documents

**Writing**
- [Read-modify-write is validated by key](guards-by-key.md), and [what a statement does when its guard fails](when-to-hold.md)
- [Reading `COPY`](copy-and-buffers.md), and [a session that nothing can hurt](sessions.md)
- The log: [recovery](log-recovery.md), [admission](log-admission.md) and [speed](log-speed.md)
- [Schemas, views that follow their tables, and temporary tables](schemas-and-temporary-tables.md)
- [PostgreSQL's catalogs, for tools that look deep](catalogs-for-tools.md)
- [Unnesting any subquery](unnesting-subqueries.md)
- [Where an acknowledgment waits](acknowledgment.md), [the single log's ceiling](log-ceiling.md), and [the leader's link](the-leaders-link.md) with 200 nodes
- The delta: [the cost of apply](the-cost-of-apply.md), [apply in bulk](apply-in-bulk.md), [threads and memory](threads-and-memory.md), [packs and rebuilds](packs-and-rebuilds.md), and [memory that does not follow the base](bounded-memory.md)

**Rewriting**
- [A steward that remembers nothing](stateless-steward.md)
- [Which files to merge](compaction-policy.md), and [what a rewritten row costs](rewrite-speed.md)
- [The first load](first-load.md), [loading a table from files](bulk-load.md), and [two thousand tables](two-thousand-tables.md)

**Reading**
- [The object client](object-client.md), [the cache](cache.md), and [why it holds no LSNs](counts-not-snapshots.md)
- [Should the disk cache hold vectors or Parquet?](disk-cache-form.md)
- [One memory budget for a node](one-memory-budget.md)
- [Sharing a load among waiters](single-flight.md), and saying what a stalled statement waits for
- [A heat map, and where a new node gets its rows](heat-and-warming.md)
- [Scan the delta at the readers, or on the delta nodes?](where-to-scan-the-delta.md)
- [Spreading a query](spreading-a-query.md), and [planning a shape once](generic-plans.md)
- [Rosters and replica groups](rosters-and-replica-groups.md)
- [Filters, joins and groups inside the scan](inside-the-scan.md), and [sums straight from the codes](sums-on-codes.md)
- [Reusing aggregates](reusing-aggregates.md), and why it gains little on the benchmark
- [The slowest dashboards](the-tail.md), and [not waiting for a slow node](hedging.md)
- [Who gives way when queries want more than the cores](who-gives-way.md)
- [Joins of big tables, and TPC-H](joins-by-key-filters.md), [plans that fell off a cliff](no-cliffs.md), and [the memory that a query did not count](uncounted-memory.md)
- [PostgreSQL's meaning on DataFusion](postgresql-on-datafusion.md), and [what random queries found](random-queries.md)
- [Lists of functions, and edge values](lists-of-functions.md)
- [Text, patterns, arrays and JSON](text-patterns-and-json.md)
- [Dates and times of our own](dates-and-times.md)
- [Rows, frames and grouping sets](rows-frames-and-grouping-sets.md)
- [Keys that Silt makes, `MERGE`, and columns of arrays](keys-that-silt-makes.md)
- [Running dbt and Superset](dbt.md)

**Keeping the promises**
- [A snapshot that outlasts its replicas](lasting-snapshots.md)
- [Formats that cannot change unnoticed](format-versions.md)
- [Roles, passwords and TLS](security.md)
- [Settings that are declared once](settings.md), and [a crate for each idea](crates-and-words.md)
- [Every bug found](bugs-found.md), and [twelve that others shipped](bugs-of-others.md)
- [The simulation](the-storm.md), [chaos and fuzzing](chaos-and-fuzzing.md), and [bad disks](real-disks.md)

**Measuring**
- [Two billion rows, and two hundred nodes](two-hundred-nodes.md), and [the cost of a larger fleet](cost-of-a-larger-fleet.md)
- [The morning rush: 8 to 200 query nodes and back](morning-rush.md), in two rounds, and [why its changes were noticed](unnoticed-changes.md)
- [Look-ups by key, idle nodes and the autoscaler](look-ups.md)
- [The cost of a build](build-time.md)
- [The baseline](baseline.md), [checking every answer](checking-every-answer.md), and [the peers](peers.md)
