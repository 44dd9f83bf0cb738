# A-471: A quoted item of a mixed list loses the type of the other constants

**How it showed.** An independent test of the fixes of lists and dumps, by a model, got `22P02` for `id IN ('2.5', 1.5, f)`. No release had it.

**Cause.** By reading, since J-2 the list is taken apart while that item still has no type.

**Fix.** Beside an integer, the constants are given their common type before the list is taken apart.

**Test.** Its case in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** None is known.
