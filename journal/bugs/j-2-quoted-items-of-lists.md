# J-2: A quoted item of `IN`, `CASE` or `ANY` takes the wrong type

**How it showed.** An independent test of drivers, by a model, found `r IN ('0.1', 0)` false for a `REAL` of 0.1.

**Cause.** The subject and all the items were given one type. PostgreSQL compares each pair by its own operator, and finds a common type only for the constants of `IN` and for the elements of an array.

**Fix.** A first fix typed only the quoted items, and random lists still differed. Now the constants get their common type first. A list is then taken apart into comparisons if only some items would make its subject
a float, an instant or a `CHAR`. An array whose elements are not plainly of one kind is built as an array. `= ANY` compares a `REAL` and an exact number as doubles. Parameters are described by the same rules.

Taking every list apart in the syntax tree, as `BETWEEN` is, was rejected: it would change the plans of all lists, to mend a few.

**Test.** Its cases in `tests/bugs/protocol/drivers_cases.py`. `mixed_operands.py` compares random lists and comparisons with PostgreSQL, as literals, as parameters, and as parameters that are described first.

**Cost.** A scan does not prune by an `ARRAY[…]` of computed or unlike elements. It left [J-2b](j-2b-a-volatile-subject.md).
