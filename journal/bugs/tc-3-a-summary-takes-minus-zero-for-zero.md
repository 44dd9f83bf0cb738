# TC-3: A summary takes `-0` for `0`, and then applies the query's filter to that

**Who found it.** An independent test, by a model. `89f9c351` has it too.

**How it showed.** `count(*) … WHERE atan2(dy, dx) < c` was sent again and again, with other bounds. The first runs counted 400,000 rows, and the eighth 200,000.

**Cause.** A summary that puts a filter off groups by the filter's columns, and applies it to the groups. A group of floats has both zeros, and shows one.

**Fix.** A filter or a key is not put off if it does more with a float than to compare it. Such a query can still have a summary that keeps its filter.

**Cost.** A query whose bound on a function of a float varies is scanned each time.

**Test.** `summarized_zeros.a_summary_tells_the_two_zeros_apart`.
