# A-866: An upgraded mirror turns the text '007' into 7

**Found by** an independent test of Kafka mirrors across the upgrade, by a model.

**How it showed.** The topic was empty at the upgrade. An `INT` then became `TEXT`, and the mirror's column stayed a number, with no `error`.

**Cause.** With no record to learn from, every type passed for a user's choice, as in [A-393](a-393-kafka-mirrors-across-the-upgrade.md).

**Fix.** Integers then count as the database's types, so the source stops and names the remedy.

**Cost.** It also stops if a user had chosen an integer for a text. Taking the table out and adding it again keeps that choice.

**What remains.** Other types, which users do choose for what Debezium sends as text, such as decimals.

**Tests.** The cases of A-866 in `tests/bugs/kafka/upgraded_gaps.py`.
