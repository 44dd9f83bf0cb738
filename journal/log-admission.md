# Who waits at the log, and for what

These were settled on paper, from counter-examples, and are held by `crates/log/tests/cluster/`. The thresholds are
guesses that no load has tuned yet.

**Joined transactions share a fate.** A client joins many writers' transactions into one compressed proposal. If the
leader parked it for one runaway table, or one hold, it would park them all. If it logged the proposal and refused only
some, the refused bytes would still fill the log. So it hands the proposal back unlogged, and for 100 ms the client sends
those tables' transactions alone. The cost is one extra round trip, and only under pressure.

**A resend must not be refused.** Suppose a proposal's reply is lost, and the new leader says `53000` to the resend.
That promises that nothing was written, while the first copy may yet commit. So a proposal that is in doubt skips
admission, and only the ledger answers it.

**The ledger cannot remember every reply.** Each proposal names an LSN that had passed before it was first sent. If
replies after that LSN have been forgotten, the ledger refuses the proposal rather than guess. The alternative, a session
for each client, needs the same rule for sessions that expire, and more state.

**Large transactions reserve all their room at once.** Admitted piece by piece, three that each need half of the budget
could fill it together, all be refused, and do the same again.

**A cut must not wait for a transaction that waits for the cut.** No staging spans a cut, so a wanted cut keeps new
stagings out. But one transaction may stage several tables in turn. Each piece therefore names its transaction's first
staging, and only a first is kept out.

**Slowing is by size.** With a flat delay of up to 250 ms, a writer of 1 kB transactions would need many minutes to cross
the slow band of a 64 MB budget, while a bulk load would hardly notice it. The delay is 5 ms plus 0.5 ms a kilobyte, at
its worst, and never over a second.

**A write can be waiting for a delta that looks half empty.** Nothing would fold, and it would be refused for ever. So the
pressure that the steward sees includes the largest write that is waiting.
