# F-141: A Parquet `TIME` is cut from a file, but rounded from a bucket (open)

**How it showed.** An independent review loaded each type of Parquet column in both ways. `23:59:59.999999999` became `23:59:59.999999` from a local file, and `24:00:00` from a bucket. The last release does the same.

**Cause.** `parquet_values` cuts the nanoseconds of timestamps for both ways, but leaves those of a time to the conversion that follows, which differs.

**What was tried.** Nothing. Cutting times there too should mend it, but a key that was rounded by an earlier load would then no longer be replaced by the next.

**Test.** The case of F-141, which is expected to fail.
