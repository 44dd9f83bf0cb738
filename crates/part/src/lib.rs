//! Formats: columns, Parquet files, key indexes and delete bitmaps.
