# CO-2: Large resends pass the log's budget, and fill its disks

**Found by** an independent test, by a model.

**How it showed.** While the store was away, a feed sent numbered transactions of 20 MB again. Each was acknowledged, and all its rows went into the log. A log with a budget of 64 MiB filled disks of 400 MiB, and its nodes stayed down.

**Cause.** A resend must not be refused for want of room, so the leader skipped admission for it. But it then appended every staged piece. Only a small resend with rows was answered without an entry.

**Fix.** A resend needs no room because it takes none. The leader answers any piece of a known resend with `Resent`, and the client stops packing. The commit then names a staging that was never begun, so it could not commit a part of the rows even if the
source had been forgotten meanwhile. Every commit that is a known resend is answered without an entry, unless a copy of it is in doubt.

The same function let a first piece in doubt through without admission, and the rest followed it. A staging commits nothing, so such a piece is now admitted like any other, unless its staging is already open.

**Not changed.** Pins, and the other commands of clients, are still not admitted. Each is about a hundred bytes, and refusing pins would fail reads during an outage of the store.

**Test.** `resends_add_nothing_to_the_log`, in the log's simulation.

**Cost.** One more variant of a reply.
