# D-106: An old view begins to overflow

**How it showed.** In an independent review of K-95, a view of `id * (-2000000000)` that was made before that fix failed with `22003` after it. So would one of `mod(id, 7) * 2000000000`.

**Cause.** Views are kept as text, and K-95 made those numbers `INT`s where they had been `BIGINT`s.

**Fix.** `pin_names` keeps them `BIGINT`s in the arithmetic of a stored view. A new view is stored in a spelling that was always an `INT`. `CREATE OR REPLACE VIEW` of such an old view may make a `BIGINT` column an `INT`, so that its own text still replaces it.

**Test.** `only_an_old_view_keeps_its_bigints`. Views that the earlier binary had made were also read and replaced after an upgrade, by hand.

**Cost.** The text of a new view has `a * -1` for `a * (-1)`, and a cast in `mod`. Outside arithmetic, as in `least(a, (-1))`, an old view's column still becomes an `INT`.
