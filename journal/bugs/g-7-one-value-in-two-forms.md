# G-7, A-264: A shard's value gets two forms once another shard widens its column

**Found by** independent tests of PostgreSQL sources and of a real Debezium, by models.

**How it showed.** A `char(4)` was `'ab'` in older rows and `'ab  '` in newer ones, beside another shard's `varchar`. A `real` was 0.10000000149011612 and 0.1, beside a `float8`.

**Cause.** Stored values were cast, but new ones were read from their text as the wider type.

**Fix.** They are read as the shard's own type. A padded key that an earlier release stored would then never be found again, so each run of a PostgreSQL or MySQL shard first looks for such values, and copies their table if it finds one. On a cluster of `1cfe6aed`, that copied the shard with padded values, and not the one without.

**Test.** The cases of G-7 and A-264.

**Cost.** A shard that has such a column scans it whenever its run begins.
