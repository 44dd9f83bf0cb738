# D-79: A grouped view stored a label as an instant

**How it showed.** After the fix of [D-50](d-50-instants-in-views.md), a view that was grouped by `coalesce(at, '2020-01-01')` and by `coalesce(label, '2020-01-01')` gave the label `2020-01-01 00:00:00+09`.

**Cause.** An expression that is grouped by is written twice, so its literals must be judged together. All equal literals under one kind of operator or function were.

**Fix.** They are judged together only if their expressions also name the same columns, and have them in the same position.

**Test.** `stored_instants.slt`.

**Cost.** None.
