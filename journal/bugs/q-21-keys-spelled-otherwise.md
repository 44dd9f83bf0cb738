# Q-21: A key could fail to find its item

**How it showed.** Valid queries failed: `GROUP BY (a + b) * c, a + b * c`, `SELECT DISTINCT t.x + 1 AS x … ORDER BY x + 1`, and `ORDER BY a.id` after `FULL JOIN … USING (id)`.

**Cause.** DataFusion's names leave out parentheses. A key had to be written exactly as its item. The alias of a merged column hid the columns that it was made of.

**Fix.** The second of two such keys is given a number wherever it is written. A key and an item are compared with their tables written out. Names are resolved again
after `USING` is spelled out.

**Test.** `two_spellings.slt`.

**Cost.** None.
