# LM-10: A restart of both delta nodes ends a repeatable read

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** With both replicas away for five seconds, a query got `40001` after three, and that aborted its transaction.

**Cause.** Every request gave up after `delta_client.retry_timeout`, whether the replicas had refused it or could not be reached.

**Fix.** A reader at a durable pin waits while all the replicas are down or unreachable, for up to `delta_client.request_timeout`. It takes the latest catalog for each try, so it also finds replicas that replace them.

**Cost.** In such an outage, these statements wait for up to two minutes where they failed in three seconds. So may another query that shares their request. A pinned query that shares another's fetch of rows can still fail with it; one that shares a listing asks again.

**Test.** The case of two restarted replicas in `tests/bugs/delta/lasting_snapshots.py`.
