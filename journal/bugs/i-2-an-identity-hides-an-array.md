# I-2: An update of a replica identity's column turned a large array into null

Found by a review of sources, by a model, and shown by an independent test. `UPDATE t SET code = 0` lost a `float8[]`.

**Cause.** Any old row was taken for `REPLICA IDENTITY FULL`.

**Fix.** A null is believed only if the old row has that column's value, or the stored one is small.

**Test.** The cases of I-2 in `tests/bugs`.

**Cost.** An update with a null array reads the stored row even with `FULL`.
