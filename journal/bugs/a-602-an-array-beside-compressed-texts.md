# A-602: An unchanged array beside compressed texts becomes null

**How it showed.** An independent test of the fixes of Kafka sources, by a model, lost one of 600 bytes.

**Cause.** The fix of A-520 took every much larger value to have left the row first.

**Fix.** Each counts as if it had been compressed to the array's size.

**Test.** Its cases in `tests/bugs/kafka/topic_mends.py`.

**Cost.** More true nulls in wide rows stop a source, and ask for `REPLICA IDENTITY FULL`.
