# L-4, A-3: A log that has gone back starts without a word

**Who found it.** The directed review of `d69194e`.

**How it showed.** Two empty disks beside one that was behind, or three old disks, started as if nothing had happened. LSNs were used again, so running delta nodes skipped
new writes. A damaged snapshot on the last disk gave an empty database.

**Cause.** A node compared itself only with its peers, and an empty disk counted like any other.

**Fix.** This is the side of the peers, disks and clients. The bucket has a check of its own.

- An empty disk says that it may have lost anything, until it has a floor. It makes no majority with another that is empty or [damaged](l-6-damage-taken-for-a-torn-tail.md), and a floor does
  not sink because a second disk is lost before it is reached.
- A damaged snapshot is left alone until recovery has succeeded, and is then set aside.
- Each client sends the latest committed entry that it has heard of, by LSN, term and time, with its polls, reads and proposals. A log node that finds it missing
  gives no answer. It stops all three, and they store why.
- The operator consents with `log.accept_loss_after_lsn`, which names the end of the longest log, and so is good only once.

**Tests.** Four in `crates/log/tests/cluster/losses.rs` fail on the old code: two empty disks, a second loss below the floor, a damaged snapshot, and a client that is ahead.
`two_empty_log_disks_start_only_with_the_operators_consent` gives the consent to real processes.

**Cost.** Losing or replacing two log disks at once now needs the operator's consent, even if the third has everything, since nothing can show that it has. Four requests and their replies
grow by about 12 bytes.

**What is left.** Old disks that no running node and no record in the bucket contradicts cannot be told from good ones. A client that is cut off stops the log only when it is heard again.
