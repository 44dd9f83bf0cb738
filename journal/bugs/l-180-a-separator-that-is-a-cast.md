# L-180: `string_agg` ran out of memory if its separator was a cast

**How it showed.** An independent tester of the operator's tools found it. With `','::text`, which is how PostgreSQL dumps a view, 200,000 short rows in 1,440 groups got `53200` on a node of 2 GiB. `d69194e` had answered.

**Cause.** Unless the separator is a bare literal, each value is collected in a row with its separator, and those are charged many times their size.

**Fix.** A cast of a literal to `text` or `varchar`, and `chr` of a number, become a literal first.

**Cost.** `bytea` values may now be joined by `','::text`, which PostgreSQL refuses.

**Attack.** An independent tester compared 17 spellings of a separator with PostgreSQL, in aggregates and in windows, and found no difference.

Another independent tester compared separators such as quotes, nulls and shortened casts with PostgreSQL, and found no regression. It did not measure memory.

**Other separators.** A column or `repeat(',', 1)` still took that much memory. Now each value is packed with its separator into one string of bytes, in place of a row.

**Test.** Two cases.
