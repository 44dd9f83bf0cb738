# A-470: A quoted number before `ANY` of an array of columns fails

**How it showed.** An independent test of the fixes of lists and dumps, by a model, got `0A000` for `'19.999' > ANY (ARRAY[price, sale])`. No release had it.

**Cause.** Since J-2 such an array is built, and its subject took the elements' precision and scale.

**Fix.** A quoted subject beside decimals is a plain `NUMERIC`.

**Test.** Its cases in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** Such a comparison is as slow as any of plain `NUMERIC`s.
