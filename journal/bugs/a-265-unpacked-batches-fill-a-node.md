# A-265: Many Kafka shards with large batches took a node past its memory

Found by an independent test of a real Debezium, by a model. 300 shards took 1.4 GiB on nodes of 1 GiB.

**Cause.** Each unpacked a whole batch at once.

**Fix.** A batch is unpacked 32 kB at a time. Snappy without framing, which Debezium's producer does not write, is still unpacked whole.

**Test.** The cases of A-265 in `tests/bugs`.

**Cost.** Not measured.
