# A-861: A repeated snapshot is missed if the topic was empty at the upgrade

**Found by** an independent test of Kafka mirrors across the upgrade, by a model.

**How it showed.** Debezium repeated its snapshot without a deleted row. The mirror kept the row, with no `error`.

**Cause.** A new beginning was recognized only after a known snapshot or run of Debezium.

**Fix.** An upgraded table that knows of no snapshot counts its rows at one for which PostgreSQL's connector has no position. MySQL's records do not show that, so there it is still missed, as the README says.

**Cost.** A count of the table at that snapshot.

**Tests.** The cases of A-861 in `tests/bugs/kafka/upgraded_gaps.py`.
