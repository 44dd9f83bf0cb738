# G-10: A source that found the log off skips that time

**Found by** an independent test of sources under faults, by a model.

**How it showed.** The server ran without `log_bin`, and took a write. After the remedy and `RESUME`, the mirror lacked it.

**Cause.** The source stopped, but went on trusting its tables.

**Fix.** A setting that leaves changes out of the log makes every table stale before the source stops. Y-40 is what remains.

**Test.** `a_source_that_found_the_binary_log_off_does_not_skip_that_time`.

**Cost.** A copy.
