# A-900: A number that `GROUP BY` repeats gets the type of a later place

**How it showed.** An independent test of the fix of [A-781](a-781-the-place-that-is-read-first.md), by a model, missed a row with `WHERE ratio >= $1 GROUP BY exact >= $1 ORDER BY exact >= $1` and an untyped `19.99`. J-9's fix caused this.

**Cause.** Such a query cannot be described with a parameter in each place. It was then described as it stood, in the false belief that this goes by the place that is written first.

**Fix.** The second description has one parameter for all comparisons in the same words. If that fails too, each place keeps its own type.

**Test.** Its case in `tests/bugs/protocol/later_places.py`.

**Cost.** The text of each such comparison is made once, for those queries only.
