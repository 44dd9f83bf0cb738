# F-141: A Parquet `TIME` is cut from a file, but rounded from a bucket

**How it showed.** An independent review loaded each type of Parquet column in both ways. `23:59:59.999999999` became `23:59:59.999999` from a local file, and `24:00:00` from a bucket. The last release does the same.

**Cause.** `parquet_values` cut the nanoseconds of timestamps for both ways, but left those of a time to the conversion that follows, which differs.

**Fix.** It cuts times too, in arrays as well.

**Test.** The case of F-141.

**Cost.** A time that an earlier load from a bucket rounded up is now one microsecond earlier. If it is a key, loading the file again adds a row, as after F-116.
