# J-2: A quoted item of `IN`, `CASE` or `ANY` takes the wrong type

**How it showed.** An independent test of drivers, by a model, found `r IN ('0.1', 0)` false for a `REAL` of 0.1.

**Cause.** A quoted item took the type that the whole list has in common.

**Fix.** It takes that of the subject and the constants in `IN`, of the subject in `CASE`, and, if it has a time of day, of the other elements in an array.

It is not closed. Random lists still differ where a parameter is described first, where `CHAR` meets `VARCHAR`, and where a float meets an exact number. Each item would have to be a comparison of its own, as in `BETWEEN`.

**Test.** Its cases in `tests/bugs/drivers_cases.py`. `mixed_operands.py` has random lists.

**Cost.** A scan does not prune by an array that mixes quoted and typed elements.
