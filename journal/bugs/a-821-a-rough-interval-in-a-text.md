# A-821: A rough interval is written in silence to a column that was text

**Found by** an independent test of the fixes of Kafka sources, by a model.

**How it showed.** A `TEXT` became an `INTERVAL`, and `1 month` arrived as `730:30:00`, with no `error`.

**Cause.** [The cast to text](y-65-a-column-that-becomes-text.md) wraps a column's spelling, which hid it from the check for rough intervals.

**Fix.** That check looks inside the cast. So does the one for arrays of enums, which had the same mistake.

**Tests.** The cases of A-821 in `tests/bugs`.
