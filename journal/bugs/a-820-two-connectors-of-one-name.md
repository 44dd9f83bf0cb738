# A-820: Two connectors of one prefix stop a source as if its database had been restored

**Found by** an independent test of the fixes of Kafka sources, by a model. **It is partly open.**

**How it showed.** Two connectors divided a database's tables, and had one `topic.prefix`. A transaction of two seconds stopped the source. `1cfe6aed` does not have it.

**Cause.** [The search for a restore](y-53-what-a-topic-cannot-show.md) compares all topics of one prefix and database. But a position is the last commit that its own connector has seen, so a quiet connector's is behind a busy one's.

**Fixed.** One connector's runs never overlap in time. Once two values of `__debezium.context.runId` have, the source stores that, and judges each partition alone.

**Open.** Until then, and without that header, the second connector looks like the first after a restore. `RESUME` goes on rightly, and may be needed once for each table.
Comparing only within a topic would end that. But then the usual source, of one connector, would miss restores and be wrong in silence, which is worse. Debezium asks for unique prefixes.

**Cost.** A source with such connectors misses a restore that only another partition shows.

**Tests.** The cases of A-820 in `tests/bugs`.
