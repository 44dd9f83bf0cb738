# The journal

One page for each design decision: the problem, the options with their numbers, what failed, and the wrong guesses.
Pages are written at the time and not kept current; [the tour](../docs/architecture/README.md) says how things are now.
Many early figures come from a machine that was busy with other work, and say so.
[The bugs](bugs/README.md) have pages and an index of their own.

The work that followed `89f9c351` entered the history as one change, and its own commits were lost. Pages still name those, such as `284fcf47`, to tell builds apart.
They cannot be checked out, and the code of the designs that lost then is gone, unless a switch keeps it.

**The shape of it**
- [Five places where the first design was made simpler](simpler-than-designed.md)
- [One form for columns, and two counts for a snapshot](one-form-for-columns.md)
- [A cluster on one machine](local-cluster.md), and [nodes that come and go](nodes-come-and-go.md)
- [Delta nodes at size](delta-nodes-at-size.md): open files, slow links and balance
- [Keeping copies in different zones](zones.md)
- [Restarting a log node while another is away](pledges.md): pledges, and their model
- [Replacing a lost leader sooner](failover.md)
- [Slow links, again](slow-links.md): why a delta node is never overtaken
- [Slopes and limits](slopes-and-limits.md): slowing writers gradually, and the memory of delta nodes
- [What stopped an independent reader](an-independent-reader.md) of the documents

**Writing**
- [Read-modify-write is validated by key](guards-by-key.md), and [what a statement does when its guard fails](when-to-hold.md)
- [What a blind write may promise](what-blind-writes-promise.md): its count, old defaults, reloads, locks, the right to replace, and a staging table's keys
- [Telling a real write from a row that looks the same](real-writes.md)
- [One answer from each subquery of a write](one-answer-from-a-subquery.md)
- [Markers as of a snapshot](markers-as-of-a-snapshot.md)
- [Reading single rows of spilled chunks](rows-of-spilled-chunks.md)
- [Enforcing `CHECK`, and refusing foreign keys](check-constraints.md)
- [Following PostgreSQL](following-postgresql.md): one commit for the copy, and what the stream does not tell
- [Copies that mend](copies-that-mend.md): hidden tables, what DDL may have done, and where a password is kept
- [Proving a mirror](proving-a-mirror.md): a witness for PostgreSQL's history, and a look before every commit
- [Resuming a copy](resuming-a-copy.md): how a copy goes on in a new snapshot after a fault
- [Comparing a mirror](comparing-a-mirror.md): why a MySQL source reads its tables again after a restart
- [Replacing a shard](replacing-a-shard.md): an alias for its new rows, and who clears up
- [Proving a mirror of MySQL](proving-a-mysql-mirror.md): a witness with nothing written in the server, and a copy that locks one table at a time
- [Following MySQL](following-mysql.md): GTIDs in one number, and DDL that is not parsed
- [What a source holds in its server is a lease](leases-in-the-origin.md)
- [Following Kafka](following-kafka.md): offsets in the log, and what partitions and repeats do to large values
- [Ordering Kafka's records](ordering-kafka.md): a merge, marks and recent keys
- [Held columns](held-columns.md): a mirror from Kafka serves only what a record carried
- [Senders and stops](kafka-senders-and-stops.md): what a row's mark means, and the records with two meanings
- [Testing held columns](testing-held-columns.md): what became of the cases that awaited warnings, and what an attack found
- [The speed of sources](speed-of-sources.md): against pg_recvlogical, and 800 at once
- [Reading `COPY`](copy-and-buffers.md), [its plain lines directly](plain-lines-directly.md), and [a session that nothing can hurt](sessions.md)
- The log: [recovery](log-recovery.md), [admission](log-admission.md) and [speed](log-speed.md)
- [One reader for files](one-reader-for-files.md): dialects, ambiguity, and keys that must not be rounded
- [Schemas, views that follow their tables, and temporary tables](schemas-and-temporary-tables.md)
- [PostgreSQL's catalogs, for tools that look deep](catalogs-for-tools.md)
- [One type for a parameter](one-type-for-a-parameter.md): its first place decides, for `Bind` and `Describe` alike
- [Views that need no key](views-that-need-no-key.md): why a dump never has a placeholder
- [Two sightings of wrong answers](two-sightings.md): `DISTINCT ON` above grouping sets, and a `name` beside a `CHAR`
- [Unnesting any subquery](unnesting-subqueries.md)
- [Where an acknowledgment waits](acknowledgment.md), [the single log's ceiling](log-ceiling.md), and [the leader's link](the-leaders-link.md) with 200 nodes
- [Writes that arrive together](pipelined-writes.md), [one wait for a commit](one-wait-for-a-commit.md), and [the log at a million changes a second](a-million-changes.md)
- [Apply in short turns](apply-in-turns.md), with fewer cache misses
- [Rows by column in the log](rows-by-column.md), and [one round for a beat](one-round-for-a-beat.md)
- [A merged key index](merged-key-index.md): random keys at any size, in two levels on local disk
- The delta: [the cost of apply](the-cost-of-apply.md), [apply in bulk](apply-in-bulk.md), [threads and memory](threads-and-memory.md), [packs and rebuilds](packs-and-rebuilds.md), and [memory that does not follow the base](bounded-memory.md)

**Rewriting**
- [A steward that remembers nothing](stateless-steward.md)
- [Which files to merge](compaction-policy.md), and [what a rewritten row costs](rewrite-speed.md)
- [Folding a large delta in steps](folding-in-steps.md): what held a tablet for 26 s, and what stalled the log
- [Pacing writers by what is left to apply](pacing-writers.md)
- [The first load](first-load.md), [loading a table from files](bulk-load.md), [appending to it](appending.md), and [two thousand tables](two-thousand-tables.md)

**Reading**
- [The object client](object-client.md), [the cache](cache.md), and [why it holds no LSNs](counts-not-snapshots.md)
- [Should the disk cache hold vectors or Parquet?](disk-cache-form.md)
- [A warm restart](warm-restart.md), and what a file cost a scan
- [One memory budget for a node](one-memory-budget.md), and [slack that evicted the cache](allocator-slack.md), and [the allocator's padding and pages](padding-and-pages.md)
- [Sharing a load among waiters](single-flight.md), and saying what a stalled statement waits for
- [A heat map, and where a new node gets its rows](heat-and-warming.md)
- [Heartbeats apart from work that grows, and top-ups that follow changes](heartbeats-and-top-ups.md)
- [A node's memory for dead rows](trimming-tombstones.md)
- [Scan the delta at the readers, or on the delta nodes?](where-to-scan-the-delta.md)
- [Spreading a query](spreading-a-query.md), and [planning a shape once](generic-plans.md)
- [Rosters and replica groups](rosters-and-replica-groups.md)
- [Filters, joins and groups inside the scan](inside-the-scan.md), and [sums straight from the codes](sums-on-codes.md)
- [Scans at the speed of memory](scans-at-the-speed-of-memory.md): sketches, masked sums and packed rows; and [fewer waits for the delta](fewer-waits-for-the-delta.md)
- [Arrangements, Bloom filters and many groups](arrangements.md): where a dashboard's CPU goes, and a second order of rows that did not pay
- [Materialized views](materialized-views.md), from the plain difference of two snapshots
- [Keeping rollups](rollup-upkeep.md) at the cost of what changed, and [serving them](serving-rollups.md) with less waiting and less CPU
- [Rollups larger than a node](rollups-larger-than-a-node.md): shards, and builds in rounds
- [Queries of the table use its rollups](view-matching.md)
- [Ranges, maximums and windows](what-was-still-scanned.md) that rollups had left to scans
- [Silt's own rollups](automatic-rollups.md), for the queries that recur
- [A rollup's cells](rollup-cells.md): sorted runs of narrow columns, and [saving them](saved-rollups.md) at kept checkpoints
- [Reusing aggregates](reusing-aggregates.md), and why it gains little on the benchmark
- [One way to reuse aggregates](one-way-to-reuse.md): a summary for each node, the other candidates, what it costs at full size, and the steps that are left
- [The slowest dashboards](the-tail.md), [what stands in the way of 60 ms](short-of-sixty.md), and [not waiting for a slow node](hedging.md)
- [Who gives way when queries want more than the cores](who-gives-way.md), and [overload that would not end](overload-that-ends.md)
- [Pools](pools.md)
- [A small fleet that loses a node, or is offered too much](riding-out-a-loss.md)
- [The calls of a large fleet](calls-of-a-large-fleet.md), and the next run on many machines
- [A billion orders again](a-billion-orders-again.md): where 200 machines' time went, and why `elastic` missed
- [Readers behind a large commit](a-large-commit.md): look-ups peek at what is waiting, and scans still wait
- [A loader that queries starve](starved-loader.md)
- [Measuring failures at the peak](failures-at-the-peak.md)
- [Side runs on one machine](side-runs-on-one-machine.md)
- [Joins of big tables, and TPC-H](joins-by-key-filters.md), [plans that fell off a cliff](no-cliffs.md), and [the memory that a query did not count](uncounted-memory.md)
- [Plans go by live rows](plans-by-live-rows.md), [joins that spill](joins-that-spill.md), [queries that finish when memory is short](queries-that-finish.md), [small questions that read everything](small-questions.md), and [everyday queries](everyday-queries.md)
- [PostgreSQL's meaning on DataFusion](postgresql-on-datafusion.md), and [what random queries found](random-queries.md)
- [Lists of functions, and edge values](lists-of-functions.md)
- [A scale for each value](plain-numeric.md): plain `NUMERIC`, in place of the tracing of digits
- [How a plain `NUMERIC` is held](plain-numeric-storage.md): its bytes, its blocks of codes, and its three columns in Parquet
- [Computing with plain `NUMERIC`](numeric-functions.md): its kernels, its sums of codes, and their times
- [Text, patterns, arrays and JSON](text-patterns-and-json.md)
- [Dates and times of our own](dates-and-times.md)
- [Infinite dates and times](infinite-times.md): the ends of the integers, and what computed with them
- [Rows, frames and grouping sets](rows-frames-and-grouping-sets.md)
- [Keys that Silt makes, `MERGE`, and columns of arrays](keys-that-silt-makes.md)
- [Counters live in the catalog, and columns point to them](counters.md)
- [A fence for writes that are open while a column is moved](a-fence-for-moved-columns.md)
- [Running dbt and Superset](dbt.md)

**Background work**
- [Tasks that run on one query node](cluster-tasks.md)

**History and backups**
- [What a mark spares](what-a-mark-spares.md)
- [History as kept checkpoints](kept-checkpoints.md): snapshots, clones, backups and erasure
- [Rows that only the log has](rows-that-only-the-log-has.md): dropped tables and lost files, found again by a replay
- [Sharing a backup](sharing-a-backup.md): two commands, or two clusters, at one place
- [How long an erased row stays on nodes' disks](erasure-on-disks.md)
- [The history of queries, and cancelling from another node](query-history.md)
- [Parking the records of DDL](parking-records-of-ddl.md)
- [The console is a client](console.md)
- [A cluster from its bucket alone](restore-in-place.md)

**Real stores**
- [What Silt assumes of a store](real-stores.md), and how it finds out

**Keeping the promises**
- [A snapshot that outlasts its replicas](lasting-snapshots.md)
- [One fence, and nodes that the simulation can run](one-fence.md), and [listing a bucket that keeps versions](delete-markers.md)
- [Tests that fail now and then](flaky-tests.md), and [bug cases by area, started by their cost](cases-by-area.md)
- [Formats that cannot change unnoticed](format-versions.md)
- [Roles, passwords and TLS](security.md)
- [An independent review of the security page](security-review.md)
- [What is promised beyond the frozen list](promises-since-the-release.md)
- [What the tests of `23853d40` and its fixes ran, and their leads](leads-of-the-attacks.md)
- [Row-level security](row-level-security.md)
- [A new sort key, and rows that expire](sort-keys-and-expiry.md)
- [Stale mirrors, and what a query costs](stale-mirrors.md)
- [Settings that are declared once](settings.md), and [a crate for each idea](crates-and-words.md)
- [Every bug found](bugs-found.md), and [twelve that others shipped](bugs-of-others.md)
- [The simulation](the-storm.md), [chaos and fuzzing](chaos-and-fuzzing.md), [bad disks](real-disks.md), and [a leader whose disk is slow](slow-leader.md)

**Measuring**
- [Where the time goes in the main job](where-the-time-goes.md), beside the limit, and [on a host that takes cores](a-host-that-takes-cores.md)
- [Two billion rows, and two hundred nodes](two-hundred-nodes.md), and [the cost of a larger fleet](cost-of-a-larger-fleet.md)
- [The morning rush: 8 to 200 query nodes and back](morning-rush.md), in two rounds, and [why its changes were noticed](unnoticed-changes.md)
- [Look-ups by key, idle nodes and the autoscaler](look-ups.md), and [copies of files on the query nodes' disks](copies-of-files.md)
- [Adding up a block by its own codes](block-totals.md), and [the fixed costs of a query](fixed-costs.md)
- [Where a tile waits](where-a-tile-waits.md), and why tails are pulled ahead and not pushed
- [A benchmark for each hot loop](hot-loops.md), beside its floor
- [Loose ends](loose-ends.md): things that were seen once, run again
- [The cost of a build, and of the loop from an edit to a test](build-time.md)
- [The baseline](baseline.md), [checking every answer](checking-every-answer.md), and [the peers](peers.md)

**Past runs**
- [The rounds of the audit](audit-rounds.md), [earlier runs of the benchmark](earlier-benchmarks.md), and [other projects' tests](other-projects-tests.md)
- [Measuring what rollups gain](measuring-rollups.md), and [what the full size showed that small runs had not](write-stalls.md)
- [Fewer bytes to the disk, and gentler ones](disk-bytes.md), and [warming a large node](warming-a-large-node.md)
- [Tools for measuring ten billion rows](measuring-ten-billion-rows.md)
- [A table that is larger than memory](larger-than-memory.md)
