# A-663: Log nodes that stop in turn do not start at new addresses

**How it showed.** An independent test of the attempt at [K-24](k-24-restart-while-another-is-away.md), by a model, stopped them 0.3 s apart, and started them with the store away. No release had it.

**Cause.** That attempt pledged at every absence. By reading, pledges were withdrawn at the old addresses.

**Fix.** The attempt was taken back.

**Test.** Its cases in `tests/bugs/log/short_absences.py`.

**Cost.** K-24's wait of 20 s stays.
