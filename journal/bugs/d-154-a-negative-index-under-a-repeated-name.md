# D-154: A negative index in a path through a repeated name

**How it showed.** An independent tester of [D-140](d-140-a-path-through-a-repeated-name.md) found it. `'{"a": [1, 2], "a": [3, 4, 5]}'::json #>> '{a,-1}'` gives 5, and 4 in PostgreSQL 15.

**Cause.** PostgreSQL's answers fit an index that is counted from the end of the first array, and then used for all. Silt counts from the end of each.

**What was tried.** No fix was. Silt's answer is the one that both give for `JSONB`, and PostgreSQL's is the last element of neither array.

**Fix.** Such a path is refused with `0A000`. `JSONB`, and a chain of arrows, give the same answer in both systems.

**Test.** The case of D-154.
