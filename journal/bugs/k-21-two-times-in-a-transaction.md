# K-21, K-13, K-22: A query does not know its transaction's time and settings

**Who found it.** The directed review of `d69194e` found K-13.

**How it showed.** `now()` changed within a transaction (K-21). `current_setting` and `pg_settings` lacked `transaction_isolation` and the source's settings (K-13).
`current_setting` missed a `set_config` earlier in its own query (K-22).

**Cause.** A statement was given only its session's settings, and `current_setting` was replaced by its value during planning.

**Fix.** Each statement gets its block's time and settings too. In a query that calls `set_config`, `current_setting` is computed as the query runs, and sees the changes so far.

**Test.** `write_meanings.slt`, and the cases of the three.

**Cost.** Each statement copies the session's settings. A query that reads a setting after resetting it, or after setting it twice, is refused. A setting that changes how
values are computed, such as `TimeZone`, still takes effect only when its query has ended.
