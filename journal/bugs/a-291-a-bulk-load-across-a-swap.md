# A-291: A swap divides a transaction that has a bulk load

**How it showed.** An independent test of the fixes of answers and loads, by a model, found [U-1](u-1-a-load-across-a-swap.md) again with a load from a bucket.

**Cause.** A bulk load is not among the steps, where names were noted.

**Fix.** It notes its name too.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** None that is known.
