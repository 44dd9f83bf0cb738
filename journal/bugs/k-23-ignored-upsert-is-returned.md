# K-23: An upsert that its version voids is counted, and returns the stored row

**How it showed.** With version 5 stored, `INSERT INTO t VALUES (1, 3) RETURNING v` gave 5, and without `RETURNING` it said `INSERT 0 1`.

**Cause.** An upsert is blind: only the delta compares versions. `RETURNING` then read whatever row the key had.

**Fix.** `RETURNING` leaves out a change that its key's version outranks, and so does its count.

**Still open.** The count without `RETURNING`. To know it, every `INSERT` into such a table would have to read its keys' rows, from the store once they are folded. Those
writes would then stop while the store or the delta is away, which breaks a larger promise.

**Test.** `an_upsert_that_its_version_voids_returns_no_row`. The other case is expected to fail.

**Cost.** None.
