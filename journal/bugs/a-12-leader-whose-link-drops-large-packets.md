# A-12: A leader whose link drops large packets goes on leading

**How it showed.** Its heartbeats kept the others from electing anyone, and no write committed until the link was mended.

**Cause.** Raft takes a heartbeat for proof that the leader works.

**Fix.** When a majority answer its heartbeats, and two appends in a row to each have timed out, the leader falls silent for four election timeouts, as one with a stalled disk does.
It does not if a follower is away, since the other could not be elected. A handover would not do, because the heir lacks the leader's last entries.

**Tests.** `a_leader_whose_heartbeats_arrive_but_whose_entries_do_not_gives_way`, in `crates/log/tests/cluster/recovery.rs`, fails without the fix. The test after it has a follower away.

**Cost.** Writes stop for about eight seconds first. If every link is that bad, the leader changes as often.
