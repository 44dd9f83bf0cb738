# A-560: A pair of quotes makes a load divide a file of semicolons at its commas

**How it showed.** An independent test of the fixes of stores, loads and sources, by a model, loaded `Hotel "Adler";3,5`, and got wrong rows. No release had it.

**Cause.** After [A-441](a-441-a-quote-picks-the-delimiter.md), whole pairs in a field ruled out every delimiter but the usual one, even if that left them too.

**Fix.** If the usual delimiter leaves whole pairs, the quotes choose nothing, and the load asks.

**Test.** Its cases in `tests/bugs/files/swaps_and_quotes.py`.

**Cost.** None that is known.
