# D-141: An array lost the sign of its zero in a recursion and in grouping sets

**How it showed.** A recursive `UNION` or a `ROLLUP` of `ARRAY['-0'::float8]` gave `{0}`. That had been right until arrays with either zero were made one group.

**Cause.** Both showed the key of the array, or of a row, in place of its value.

**Fix.** A recursion computes that key only to find its repeats. Grouping sets show the value of one of a group's rows, as they do for `BPCHAR`.

**Test.** The case of D-141.

**Cost.** Grouping sets keep one more aggregate for each such key.

**Attack.** An independent tester ran [the queries of S-124's attack](s-124-rows-with-jsonb-that-were-refused.md), which have arrays and rows of floats under `ROLLUP`, `CUBE` and `GROUPING SETS` too.
Only a volatile key was wrong: that is [D-146](d-146-a-group-showed-another-draw.md).
