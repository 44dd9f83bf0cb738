# A-660: A restart stops all writes while another log node's disk hangs

**How it showed.** An independent test of the attempt at [K-24](k-24-restart-while-another-is-away.md), by a model, restarted a log node for a second, and writes waited for the hung disk. No release had it.

**Cause.** That attempt pledged at every absence. By reading, a pledge's sync holds a lock that the answer to a recovering node needs.

**Fix.** The attempt was taken back.

**Test.** Its cases in `tests/bugs/log/short_absences.py`.

**Cost.** K-24's wait of 20 s stays.
