# A-441: One quote makes `COPY` divide a file of tabs at its commas

**How it showed.** An independent test of the fixes of answers and loads, by a model, loaded a `.tsv` with the value `Smith,"Bob"`, and got wrong keys. No release had it.

**Cause.** Since [A-296](a-296-a-delimiter-in-quotes.md), any quote in an unquoted field ruled a delimiter out.

**Fix.** The file's usual delimiter is ruled out only if it parts a pair of quotes. Otherwise the load asks.

**Test.** Its cases in `tests/bugs/files/swaps_and_quotes.py`.

**Cost.** None that is known.
