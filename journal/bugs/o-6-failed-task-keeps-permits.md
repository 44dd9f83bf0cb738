# O-6: A task that fails for memory stops its node's reads

**Who found it.** The directed review of `d69194e`.

**How it showed.** A worker's task ran out of memory while its client was idle. Every cold scan on that node then waited until the cursor was closed.

**Cause.** The tasks of a failed account are never polled again, and their owner must drop them. On a worker that is a stream, which finds out only when
it is next read. Meanwhile its reads kept their permits.

**Fix.** The worker reports the failure in its answer to the next heartbeat, and the coordinator fails the attempt, which drops its tasks on every node.
Dropping each task as soon as its account fails was rejected: its consumer could take the closed channel for the end of the rows.

At first only the workers that the attempt relied on were heeded, and the case still failed on a busy machine (F-23). If the coordinator's own rows came first and
filled the client's buffer, nobody read the worker's first page, so it was never relied on. Now every worker with an unfinished task is heeded.

**Tests.** `hangs::a_task_that_fails_is_dropped_although_its_client_is_idle`, and for F-23 `hangs::a_task_that_fails_is_dropped_although_its_first_page_is_unread`.

**Cost.** None.
