# DS-7: `silt check` holds all the keys of a tablet

**It is not fixed yet.**

**Who found it.** An independent test of the design at its limits, by a model, at `89f9c351`.

**How it shows.** It took 5,992 MiB for one tablet of 96 million rows, and 2,371 for the same rows in 16. The case shows only that its memory grows with the tablet.

**Cause,** as read. Its bound of 32 million rows only groups whole tablets.

**Case.** `large_checks.a_large_tablet_is_checked_in_bounded_memory`, which is expected to fail.
