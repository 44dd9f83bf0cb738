# DS-4: One large transaction stops every other write of over 1 MiB

**It is not fixed yet.**

**Who found it.** An independent test of the design at its limits, by a model, at `89f9c351`.

**How it shows.** Beside a staging that outlasted the time to the next checkpoint, writes of 2 MB to another table took 60 s, and then got `40001`.

**Cause,** as read. A checkpoint cannot begin while any staging is open, and keeps new ones out while it waits.

**Case.** `shared_barriers.a_large_transaction_does_not_hold_up_other_tables`, which is expected to fail.
