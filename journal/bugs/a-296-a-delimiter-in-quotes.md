# A-296: `COPY` refuses well-quoted CSV as ambiguous

**How it showed.** An independent test of the fixes of answers and loads, by a model, got `22P04` for `1,"X11; Linux"`. No release had it.

**Cause.** After [C-12](c-12-copy-guesses.md), a reading that left stray quotes counted as fitting. And any header of the right width chose a delimiter.

**Fix.** A reading with stray quotes yields to one without. A header chooses only if it names columns.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** None that is known.
