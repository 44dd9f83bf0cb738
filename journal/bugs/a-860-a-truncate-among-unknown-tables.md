# A-860: A `TRUNCATE` of one table of a shared topic empties the mirror

**Found by** an independent test of Kafka mirrors across the upgrade, by a model.

**How it showed.** The mirror was upgraded, or had rows before its source, and Kafka had deleted their records. One of three tables was truncated, and all rows went, with no `error`.

**Cause.** That no other table was known was taken to mean that there was none.

**Fix.** Until its first `TRUNCATE` or new copy, such a mirror is emptied only if the topic's name ends with the table's schema and name. Or the table must be the only known one, and either its name is in the topic's, or the other known ones were truncated at the same time.

**Cost.** If a router gives a lone table's topic an unrelated name, such a mirror keeps its rows, and `error` says that the topic is shared.

**What remains.** Those two signs prove nothing. A shard whose namesakes have sent no known record still empties the mirror. Refusing that would break every such mirror whose topic is only renamed.

**Tests.** The cases of A-860 in `tests/bugs/kafka/upgraded_gaps.py`.
