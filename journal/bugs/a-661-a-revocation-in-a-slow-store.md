# A-661: A short cut stops all writes while the store is slow

**How it showed.** An independent test of the attempt at [K-24](k-24-restart-while-another-is-away.md), by a model, moved a cut of 3 s from one log node to another, and saw no write for 40 s. No release had it.

**Cause.** That attempt pledged at every absence. By reading, a revocation makes three requests under one limit of 3 s.

**Fix.** The attempt was taken back.

**Test.** Its cases in `tests/bugs/log/short_absences.py`.

**Cost.** K-24's wait of 20 s stays.
