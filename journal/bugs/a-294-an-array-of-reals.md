# A-294: `= ANY` of a `REAL` and a quoted number rounds its subject

**How it showed.** An independent test of the fixes of answers and loads, by a model, got true where PostgreSQL gives false. No release had it.

**Cause.** The first fix of [J-2](j-2-quoted-items-of-lists.md) made a real array of such a list, which is compared as `REAL`s.

**Fix.** Only lists with a quoted time go that way.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** None that is known.
