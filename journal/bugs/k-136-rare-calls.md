# K-136, K-137: Four rare calls are wrong, and a subquery of arrays fails

**How it showed.** Random calls found these (K-136):

- `min` and `max` of arrays of intervals took `1 mon` for more than `40 days`.
- `bit_xor` over a moving frame gave 0 once only nulls were left.
- `to_char(12.4, '99V00')` multiplied the number, which in PostgreSQL only a `9` does.
- A quoted array in a `UNION` was rounded to the scale of the other side.

And in DuckDB's tests, `a IN (SELECT m.a FROM l m WHERE m.a = l.a)` failed with `42000` for an array, though it had been right on `0696dfe` (K-137).

**Cause.** Each of the four was a gap in a rule that its neighbours had. In the last, two keys of a join differed only by a cast that did nothing, and DataFusion gave them one name.

**Fix.** Those arrays are compared by their lengths. The cast is dropped. The rest is refused.

**Tests.** The two cases of `calls.py` that name them.

**Cost.** Two rare forms get `0A000`, in a stored view too: that quoted array, and such a `min` or `max` in a window. The other two refusals were [K-151 and K-152](k-151-refusals-zeros-and-microseconds.md).
