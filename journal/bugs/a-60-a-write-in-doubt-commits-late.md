# A-60: A write in doubt commits long after its error, over acknowledged writes (open)

**How it showed.** In an independent audit (seed 29002), a query node's large packets were lost for 25 s. An upsert was answered with `40003`. Its client went on, and eight newer versions of that row were acknowledged.
When the link healed, eight seconds after the error, the old upsert committed and replaced the newest. So resending rows that have a primary key is not enough. A numbered transaction is not affected.

**Cause.** The query node gives the proposal up, but a copy is still in its socket, and TCP delivers that later. The leader admits a proposal of any age, unless the table of replies has wrapped since it was first sent.

**What might fix it.** An entry that is already in a log comes before any later write, or is dropped. So it is enough that the leader admits no proposal whose sender may have given it up.
That cannot help a client that has itself given up on a paused query node, and neither can PostgreSQL.

**Test.** The case of A-60.
