# K-121: A stored view with `lag` of a text and a number fails

**How it showed.** In an independent review of [K-98](k-98-more-rare-values.md), a view with `lag('a' || id, 1, 0)` failed after an upgrade with `"a1" is not an INT`. One with `lead('1', 0, 2)` changed its type,
which broke a view over it. `lead('1.25', 0, 2.5)` was refused.

**Cause.** A quoted value was known by its Arrow type, which many computed texts have too. The rule also applied to stored views.

**Fix.** That rule is undone. The pass that skips stored views now puts a quoted value into a `CASE` with its default.

**Test.** `corpora.only_a_quoted_value_of_lag_takes_the_type_of_its_default`. Views from the earlier build were read by hand.

**Cost.** A new view's definition shows the `CASE`.
