# A-801: An interrupted copy starts over if its `ascii` keys have a question mark

**How it showed.** An independent test of the fix of G-61, by a model, cut each reply of a copy whose keys were URLs. Every try began at the start.

**Cause.** The server sends `?` for a stored byte that is not ASCII, so no such key was ever noted.

**Fix.** Each of those bytes is greater than `?`. So in an ascending column the key as it was read is still a lower bound, and it is used.

**Test.** Its cases in `tests/bugs/mysql/last_keys.py`.

**Cost.** A descending column still notes no such key.
