# A-235: One aggregate waits ten seconds again at each holder

**How it showed.** An independent test of rollups, by a model, paused a lagging rollup's holders for 0.8 s, and a reader waited 19 s.

**Cause.** Only the holder counted the ten seconds, and each that was asked began again.

**Fix.** The reader bounds all its tries together, at those ten seconds and two more for the reply.

**Test.** Its case in `tests/bugs/rollups/rollup_forms.py`.

**Cost.** A reader whose holders are all silent scans after twelve seconds.
