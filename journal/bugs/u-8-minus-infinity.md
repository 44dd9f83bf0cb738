# U-8: `-infinity` does not travel between Silt and DuckDB

**How it showed.** An independent test of loads, by a model, got `22008` from a bucket, and a finite date in DuckDB.

**Cause.** DuckDB's value is one above Silt's.

**Fix.** A load takes either, and an export writes DuckDB's. Base files are unchanged.

**Test.** Its cases in `tests/bugs/files/loads_cases.py`.

**Cost.** A pass over each column of dates or timestamps. That was not timed.
