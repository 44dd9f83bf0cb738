# AX-4: A rolling restart ends a repeatable read that shares a slow query's list of parts

**Found by** an independent attack on the fix of AD-2, by a model. That fix had caused it, and no release had it.

**How it showed.** An ordinary query, whose snapshot the restarted replicas rightly refused, asked for a table's list of parts. A pinned reader joined that request, and got its `40001`.

**Cause.** A pinned reader tried again only while its replicas could not be reached. These answered, and refused another LSN.

**Fix.** That of [AD-6](ad-6-a-repeatable-read-gives-up-as-replicas-are-replaced.md), which the tested build lacked: a pinned reader always tries once more. The attack's case then held three times of three.
By reading, a reader can still fail if both of its tries join other snapshots' refused requests.

**Test.** AD-6's. The attack's own case needs a query that computes for seconds, and was not brought in.

**Cost.** None beyond AD-6's.
