# K-122: An old default with `float(64)` refuses every insert

**How it showed.** In an independent review of [K-98](k-98-more-rare-values.md), an `INSERT` failed with `22023` after an upgrade, if it left out a column whose default had a cast to `float(64)`, `float(0)` or `varchar(0)`.

**Cause.** A default is planned as a part of the client's statement, whose casts are now checked.

**Fix.** Where a default is read, such a cast is respelled as what it had meant. A new default that has one is still refused.

**Test.** `an_old_default_has_no_size_that_is_refused` in `stored.rs`. Tables from the earlier build were written by hand.

**Cost.** None.
