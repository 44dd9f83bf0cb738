# What a source holds in its server is a lease

## The problem

A copy holds a snapshot and table locks in somebody's production database. Its sessions had turned the server's timeouts off, since a copy may rightly stand still. So a node that was paused, cut off or
without power kept them: for an hour or a day in MySQL, and in PostgreSQL for as long as the pause lasted ([CN-3](bugs/cn-3-a-paused-node-blocks-mysqls-writers.md), [CN-4](bugs/cn-4-a-paused-node-keeps-its-snapshots.md)).

## The options

| option | verdict |
|---|---|
| The next run ends the last one's connections | It needs a next run. There is none if the cluster has one query node, or all of it is cut off. MySQL would also need a way to name them. |
| Timeouts alone | Readers are idle while a resumed copy mends its rows, while a shard catches up, and while they wait for their turn. All of those grow with the data, so a large copy would never end. |
| Send `LOCK` and `UNLOCK` in one message | It serves only the barrier, and not the lock under which snapshots are begun. |
| **Timeouts that a live run renews** | Chosen. The server needs nobody's help, and one rule covers every fault. |

None was timed.

## Within it

- **Two timeouts for each server.** One ends a session that is idle, and one a session whose rows are not read: `wait_timeout` and `net_write_timeout`, and `idle_in_transaction_session_timeout` and `tcp_user_timeout`.
- **A renewal needs the claim.** A node that is cut off from its cluster, and not from the server, would otherwise keep its locks beside its successor's.
- **A failed renewal ends the reader.** Its reply might come late, and be taken for a query's.
- **The slot's snapshot cannot be renewed,** since any command ends it. So the first reader takes it at once, and exports it again for the others.
- **A minute.** Nothing can renew a session in the middle of its rows, so a shorter lease would interrupt more copies that a full delta holds up. It is also both servers' default for a silent client.

## What is left

A stream holds no lock. PostgreSQL's slot is bounded by `max_slot_wal_keep_size`. A silent reader of MySQL's log keeps one file from being purged for up to an hour, and idle connections that hold nothing stay until the server's own timeouts.
