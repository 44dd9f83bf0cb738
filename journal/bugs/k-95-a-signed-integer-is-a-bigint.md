# K-95: `(-1)`, `+1` and the numbers in `mod` are `BIGINT`s

**How it showed.** The types of results were compared with PostgreSQL's. `a * (-1)` and `mod(a, 2)` of an `INT` were `BIGINT`s, so `to_hex` of them had 16 digits. `sum(a * (2))` beside `sum(a * +2)` failed with `42701`.

**The cause.** `narrow` knew a number only bare, in parentheses or after a minus, and was not applied to the arguments of `mod`.

**The fix.** It looks through any signs and parentheses, and `mod` uses it.

**The test.** `corpora.a_small_integer_with_a_sign_or_in_mod_is_an_int`.

**The cost.** Stored views began to overflow, which was [D-106](d-106-old-view-overflows.md).
