# W-108: A default's trailing spaces differed after its column is retyped

**How it showed.** `CHAR(3) DEFAULT 'a'` gave `'a  '` once the column was a `BPCHAR`, where PostgreSQL gives `'a'`.

**Cause.** PostgreSQL keeps a default as it was written. Silt keeps a constant as a value of the column's type, which is padded.

**Fix.** The padding is removed when the column becomes a `BPCHAR`.

A default that is *written* with spaces at its end is kept as a cast, such as `'a '::bpchar`, if its column is a `CHAR(n)` or is retyped. It is still a literal, and needs no query.
An earlier version did not store those spaces, so nothing can bring them back to a default that it made.

**Tests.** The cases of W-108.

**Cost.** None.
