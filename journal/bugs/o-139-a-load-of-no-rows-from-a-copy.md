# O-139: A load is acknowledged if the part of its input that a copy has holds no rows

**How it showed.** An independent tester found it while attacking [O-137](o-137-a-load-reads-part-of-its-input.md). The node's endpoint led to a copy that had only a file with a header.
The load was acknowledged with no rows, though the cluster's store had another file under that prefix.

**Cause.** A load of no rows has no files and no shuffle, so the witnesses looked for nothing and found all of it.

**Fix.** Such a load confirms a probe, as an export does.

**Test.** The case of O-139.

**Cost.** If the cluster's store is a bucket, a load of no rows takes a few more requests, and needs its node to be able to write there.

**Attack.** An independent tester ran 225 loads of no rows beside checkpoints, from CSV and Parquet, into three kinds of table, and in transactions too. None was refused, and no probe was left. It dealt no faults.
