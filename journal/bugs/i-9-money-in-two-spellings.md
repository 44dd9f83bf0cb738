# I-9: A change of `lc_monetary` doubles rows

**Found by** an independent test of the assumptions in the design of sources, by a model.

**How it showed.** One row whose key was `money` was there as `$1.00` and as `1,00 €`.

**Cause.** Every setting that spells a value was fixed, but this one.

**Fix.** The locale is part of the description of a table that has `money`, so a change leads to a copy. Fixing it at `C` would have changed existing mirrors' spelling, and shown 100 yen as `$1.00`.

**Test.** `money_keeps_one_spelling`.

**Cost.** One more query at each connection.
