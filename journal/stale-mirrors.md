# Stale mirrors, and what a query costs

In a trial as a new user, a failed source's tables gave their old rows with no sign of it, and nothing said what a tenant's queries cost.

## `silt.max_source_lag`

A source's lag is in its node's heartbeats, which only the log's leader hears.

| option | why not, or why |
|---|---|
| Commit the time with each batch | A quiet source would have to write to the log every second. |
| Ask the leader after planning | A call for every query. A source could also catch up between the snapshot and the answer, and a stale snapshot would pass. |
| **Ask before the snapshot, and share the answer for 100 ms** | The snapshot then has all that the answer promises, and an older answer only overstates the lag. |

It is off by default, because for most dashboards a stale answer with a notice is better than none. A query without it makes no call, since a source's state is in the catalog.

## The costs in `silt.query_history`

A query's time and memory were already counted on each node, for fairness and for the limits. They now go to its statement's *receipt*, with the bytes of the blocks that its scans pass on. A worker sends what it has used with its last page,
and with each answer to a heartbeat. It sends only what is new, because its account may end between two subqueries of one query.

The receipt is read when the history is written, and not when the statement ends, so the answers to the last heartbeat count too. At first a worker of a shuffled query had dropped its tasks by then, and half of the bytes went uncounted. It now keeps their figures until that heartbeat.

`bytes_read` counts cached columns too. Bytes from the store would charge a tenant for being first.

The fingerprint is made from the stored text, by the writer of the history, so a statement that is not recorded pays nothing for it. Two texts that agree for 4,096 bytes have the same one.
