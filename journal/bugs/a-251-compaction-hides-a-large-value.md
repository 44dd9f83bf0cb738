# A-251: In a compacted topic, a source that was behind kept an old large value

Found by an independent test of a real Debezium, by a model. The row had one update's number and the text from before another.

**Cause.** The record with the new text had been compacted away.

**Fix.** After a hole, an update that lacks a large value stops the source, up to where the partition then ended.

**Test.** The cases of A-251 in `tests/bugs`.

**Cost.** It may stop though the value had not changed.
