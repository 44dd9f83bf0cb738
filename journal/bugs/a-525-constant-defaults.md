# A-525: Some constant defaults reach older rows wrongly

**Found by** an independent test of connectors, by a model.

**Fixed.** `timestamp DEFAULT 'infinity'` gave older rows `-infinity`, and either infinity of a `date` stopped the source. In a schema, Debezium spells them with other overflowed numbers than in a row. Silt now knows those.

**Open.** Debezium tells no default for a plain `numeric`, an array, a `bytea`, an address, or a `timestamptz` of infinity. So a nullable one is null in older rows.
The same columns with no default give the same records, as `tests/bugs/kafka/topic_twins.py` shows, [like those of I-1](i-1-what-records-do-not-tell.md). It shows the same for a domain's default, and for that of a `char(n)`, which comes as that of a `text`, with no padding.
A new column with no default is the commonest DDL of all, so a warning for each would ask for a snapshot each time.

**Tests.** The cases of A-525 in `tests/bugs`.
