# A-863: Two false alarms of an upgraded Kafka mirror

**Found by** an independent test of Kafka mirrors across the upgrade, by a model.

**How it showed.** A column that was dropped just after a snapshot was called generated. And one that a shard had got before the upgrade was doubted when another got it afterwards.

**Cause.** The fix of [A-760](a-760-warnings-of-upgraded-kafka-mirrors.md) looked only at each table's last record among those that it read.

**Fix.** The columns of the changes before that count too, which ends the first alarm.

**What remains.** The second, if the first shard has none of the last 200 records. They then look like those of a dropped column. A snapshot ends the warning.

**Tests.** The cases of A-863 in `tests/bugs/kafka/upgraded_gaps.py`.
