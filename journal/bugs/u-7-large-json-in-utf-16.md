# U-7: JSON in UTF-16 is refused from a bucket once it is large

**How it showed.** An independent test of loads, by a model, got `22P04` past 32 MiB.

**Cause.** Only CSV was searched for a byte order mark before it was divided.

**Fix.** JSON is too.

**Test.** Its cases in `tests/bugs/files/loads_cases.py`.

**Cost.** One small read for each large object.
