# D-5: Parquet is loaded with other values than it holds

**Who found it.** The directed review of `d69194e`.

**How it showed.** Spark's `9999-12-31` became a day in 1816, and DuckDB's `1 year 2 days` became `2 days`. Times kept nanoseconds, wide decimals were cut, and an
infinity in a struct became null. `silt load` printed bytes by the file's type and not the column's.

**Cause.** The library's default Arrow types lose these values, and local files had a conversion of their own.

**Fix.** `parquet_types.rs` chooses the types, for buckets and local files alike. `INT96` is read in microseconds, an interval as its twelve bytes,
and a wide decimal as its digits. A `TIME` is rounded and checked. `pages.rs` verifies the pages that have checksums. The `parquet` crate's `crc`
feature could replace it, at the price of one rebuild of DataFusion.

**Test.** `exact_values::parquet_is_loaded_with_the_values_that_it_holds`.

**Cost.** An interval inside a list, a struct or a map is refused with `0A000`, and so is a date in JSON that is too far to print. A local
file is read twice, and a damaged column fails the load even if the statement does not list it.
