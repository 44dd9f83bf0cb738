# W-108: A default's trailing spaces differ after its column is retyped (open)

**How it showed.** `CHAR(3) DEFAULT 'a'` gave `'a  '` once the column was a `BPCHAR`, where PostgreSQL gives `'a'`.

**Cause.** PostgreSQL keeps a default as it was written. Silt keeps a constant as a value of the column's type, which is padded.

**Fix.** The padding is removed when the column becomes a `BPCHAR`.

**What is left.** Spaces that were *written* at the end of a default cannot be told from padding, so they are lost when the column stops being a `CHAR(n)`. Keeping such a default as an expression would
mend new tables only, and would send every `CHAR(1) DEFAULT ' '` through the engine. That was not tried.

**Tests.** The cases of W-108.

**Cost.** None.
