# F-116: Nanoseconds before 1970, and list views, are loaded with other values

**How it showed.** A Parquet timestamp of `1969-12-31 23:59:59.999999999` was loaded as `1970-01-01`, although timestamps are said to be cut to microseconds.
A list view of `['', NULL, 'a, b']` was loaded into a `TEXT` column as `[, , a, b]`.

**Cause.** Arrow's cast rounds towards 1970, and its text for a list view is meant for people.

**Fix.** Nanoseconds are cut first. Whatever has a list view is JSON in a `TEXT` column, as it is with a map.

**Tests.** The cases of F-116.

**Cost.** Such a timestamp is now one microsecond earlier than an earlier load made it. If it is a key, loading the file again adds a row.
