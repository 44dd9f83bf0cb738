# A-662: Two log nodes go on ignoring a third that reaches both

**How it showed.** An independent test of the attempt at [K-24](k-24-restart-while-another-is-away.md), by a model, cut their link during its restart, with the store away. No release had it.

**Cause.** That attempt pledged at every absence. By reading, neither could withdraw or revoke its pledge.

**Fix.** The attempt was taken back.

**Test.** Its cases in `tests/bugs/log/short_absences.py`.

**Cost.** K-24's wait of 20 s stays.
