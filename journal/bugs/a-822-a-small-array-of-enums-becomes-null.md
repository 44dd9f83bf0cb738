# A-822: A true null in place of 20 enums stops the source

**Found by** an independent test of the fixes of Kafka sources, by a model.

**How it showed.** An array of 20 labels of 11 letters was set to null, and the source stopped. `1cfe6aed` does not have it.

**Cause.** [The limit for enums](a-720-a-small-array-that-left-its-row.md) measured their text, but PostgreSQL stores four bytes for each.

**Fix.** The limit is 50 items.

**Cost.** A true null in place of more still stops the source, even in a narrow table: its records need not have all its columns. Fewer are judged as any other array is.

**Tests.** The cases of A-822 in `tests/bugs`.
