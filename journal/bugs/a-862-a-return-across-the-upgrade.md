# A-862: A column returns unnoticed across the upgrade

**Found by** an independent test of Kafka mirrors across the upgrade, by a model.

**How it showed.** A column was dropped before the upgrade, and returned in a filtered snapshot. Other rows kept the old values, with no `error`.

**Cause.** A column that the last record lacked did not count as dropped, since it may be a generated one.

**Fix.** It does if one of the last 200 changes of a partition had it.

**What remains.** An earlier drop is missed in this way. If the topic was empty at the upgrade, the columns of its first record are believed.

**Tests.** The cases of A-862 in `tests/bugs/kafka/upgraded_gaps.py`.
