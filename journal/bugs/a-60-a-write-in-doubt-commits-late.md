# A-60: A write in doubt commits long after its error, over acknowledged writes

**How it showed.** In an independent audit (seed 29002), a query node's large packets were lost for 25 s. An upsert was answered with `40003`. Its client went on, and eight newer versions of that row were acknowledged.
When the link healed, eight seconds after the error, the old upsert committed and replaced the newest. So resending rows that have a primary key is not enough. A numbered transaction is not affected.

**Cause.** The query node gives the proposal up, but a copy is still in its socket, and TCP delivers that later. The leader admits a proposal of any age, unless the table of replies has wrapped since it was first sent.

**Fix.** An entry that is already in a log comes before any later write, or is dropped. So it is enough that the leader admits no commit whose sender may have given it up. Each copy now has
[a deadline](../../crates/log/src/client/leader_clock.rs) by the leader's own monotonic clock, in its own term, and `40003` is held back until the last such deadline has passed. The log decides nothing differently.

**What no fix can do.** A client whose connection breaks cannot know whether its node is still at work on the statement, or has even read it. So it is in PostgreSQL. Only a sequence number orders that write.

**Tests.** The case of A-60, and `a_commit_in_doubt_is_not_logged_after_its_error` in the log's simulation.

**Cost.** A node sends a commit twice to read the leader's clock, once a minute and once for each new leader. A copy that takes over 4.5 s to be admitted is sent again. `40003` may come up to 5 s later, but still
within 15 s, unless the leader has kept the commit waiting. The message of a proposal has a new field, in protocol version 14.
