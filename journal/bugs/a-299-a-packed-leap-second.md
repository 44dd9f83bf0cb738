# A-299: A leap second without colons becomes another key

**How it showed.** An independent test of the fixes of answers and loads, by a model, loaded `20161231T235960Z` and the next second as one row.

**Cause.** The check searched the text for `:60`.

**Fix.** The parser reports it.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** None that is known.
