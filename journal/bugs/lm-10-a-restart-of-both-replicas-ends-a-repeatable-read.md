# LM-10: A restart of both delta nodes ends a repeatable read

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** With both replicas away for five seconds, a query got `40001` after three, and that aborted its transaction.

**Cause.** Every request gave up after `delta_client.retry_timeout`, whether the replicas had refused it or could not be reached.

**Fix.** A reader at a durable pin tries again while all the replicas of a tablet are down or unreachable, for up to `delta_client.request_timeout`. Retries use the latest catalog, so they also find replicas that replace them.
The first fix waited inside the request, which caused [AD-2](ad-2-a-pinned-wait-passes-to-other-queries.md) and [AD-5](ad-5-a-pinned-wait-holds-up-sound-tables.md).

**Cost.** In such an outage, these statements wait for up to two minutes where they failed in three seconds. That includes a lone write that has pinned its snapshot.

**Test.** The case of two restarted replicas in `tests/bugs/delta/lasting_snapshots.py`.
