# J-8: A parameter before `BETWEEN` is not read as a `REAL` or a text

**How it showed.** It was a lead of an independent test of the fixes of stores, loads and sources, by a model. Five of 3,500 queries differed from PostgreSQL.

**Cause.** The parameter took the type of the low end only if it had a time of day. And the rule for one that ends in a space counted a range as one place.

**Fix.** A fraction takes that type if it is `REAL`, and a range of a parameter with such a space is two comparisons.

**Test.** Its cases in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** A query with such a fraction is described before it is planned.
