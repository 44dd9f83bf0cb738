# A-525: Some constant defaults reach older rows wrongly

**Found by** an independent test of connectors, by a model.

**Fixed.** `timestamp DEFAULT 'infinity'` gave older rows `-infinity`, and either infinity of a `date` stopped the source. In a schema, Debezium spells them with other overflowed numbers than in a row. Silt now knows those.

**Open.** Debezium tells no default for a plain `numeric`, an array, a `bytea`, an address, or a `timestamptz` of infinity. So a nullable one is null in older rows.
The same columns with no default give the same records, as `tests/bugs/topic_twins.py` shows, [like those of I-1](i-1-what-records-do-not-tell.md). The default of a `char(n)` comes as that of a `text`, with no padding.

**Tests.** The cases of A-525 in `tests/bugs/cases.txt`.
