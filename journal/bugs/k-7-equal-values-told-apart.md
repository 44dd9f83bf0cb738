# Q-9, K-7, D-12: Equal values were told apart in groups and keys

**Who found it.** The directed review of `d69194e`.

**How it showed.** `'1 day' = '24 hours'`, but `GROUP BY`, `DISTINCT` and set operations had two of them. A `JSONB` key had rows for both `1` and `1.0`, and so did rows that held them. A
`CHAR(3)` told `'US '` from `'US'`.

**Cause.** Groups and keys went by the stored bytes, and `CHAR(n)` was a `VARCHAR(n)`.

**Fix.** Intervals are grouped, joined, sorted and compared by their lengths, inside arrays and rows too. A row has the keys of its `JSONB` fields. `JSONB` is refused in a new primary key. `CHAR(n)`
is a column type of its own, since data version 12, whose values lose their trailing spaces, as do the literals and `VARCHAR`s that they are compared with. It stays a `CHAR(n)` through unions,
`CASE`, `max` and the like, and in a table that is made from it.

**Test.** `equal_values.slt`.

**Cost.** Grouping sets and a recursive `UNION` refuse intervals, as they do `JSONB`. A dump of a table with a `JSONB` key does not restore. A query that compares a `CHAR(n)` with a
value is planned each time.

**What is left.** Tables that exist keep their keys, so that every row can still be found: an old `JSONB` key [refuses a second spelling](k-41-old-jsonb-key.md), and an old `CHAR(n)` is the `VARCHAR(n)` that
the catalog shows. A row inside a row still compares its `JSONB` as text.
