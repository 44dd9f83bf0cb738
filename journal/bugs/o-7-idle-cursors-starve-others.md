# O-7: Idle cursors starve other queries of permits and memory

**Who found it.** The directed review of `d69194e`.

**How it showed.** On a busy node of one core, two idle cursors kept every large query waiting. Some tens of them made a node of 1 GiB refuse even `SELECT 1`.

**Cause.** A query that waited for its client gave up its permit only while the cores were not saturated. And a node that refuses new work never reaches the
mark at which it fails a query.

**Fix.** It gives up its permit whatever the cores are doing. A query fails with `53000` once it has waited for its client for 5 s while it holds over a megabyte on a
node that refuses new work, be that its coordinator or a worker. Queries that are running are left alone.

**Tests.** `admission::tests::queries_that_wait_for_their_clients_keep_no_permits_on_saturated_cores` and `progress::tests::unless_a_full_node_needs_its_memory`.

**Cost.** An idle cursor can fail when a node is full. A query whose client comes back goes on without a permit, as it already did on a node that was not saturated.
