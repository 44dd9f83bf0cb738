# A-962: `currval` gives an earlier key in a nightly swap

**How it showed.** An independent test of the fix of A-941, by a model, dropped `t_old`, copied `t` and inserted into the copy in one transaction. `currval` of the sequence of `t` gave an earlier row's key.

**Cause.** That fix drew the value from the dropped table's sequence, and noted it under that name too.

**Fix.** It is noted under the name of the copy's own lender.

**Test.** Its cases in `tests/bugs/sequences/current_values.py`.

**Cost.** None. An insert into `t` itself in such a transaction still leaves `currval` as it was.
