# US-6: `DISTINCT ON` fails if `ORDER BY` has its keys in another order and spelling

**Who found it.** An independent test, by a model, in 903 of 8,875 random queries.

**How it showed.** `SELECT DISTINCT ON (kind, account) account, kind … ORDER BY 1, 2` got `42000`.

**Cause.** DataFusion wants the keys in the order of `ORDER BY`, so Silt sorts them. It compared them as they were written, and so a position or an alias matched no column.

**Fix.** It compares what each key computes, as it already did to drop repeated keys.

**Cost.** None.

**Test.** `distinct_keys.distinct_keys_may_be_sorted_by_positions_or_aliases_in_another_order`.
