# D-141: An array lost the sign of its zero in a recursion and in grouping sets

**How it showed.** A recursive `UNION` or a `ROLLUP` of `ARRAY['-0'::float8]` gave `{0}`. That had been right until arrays with either zero were made one group.

**Cause.** Both showed the key of the array, or of a row, in place of its value.

**Fix.** A recursion computes that key only to find its repeats. Grouping sets show the value of one of a group's rows, as they do for `BPCHAR`.

**Test.** The case of D-141.

**Cost.** Grouping sets keep one more aggregate for each such key. A volatile key would be drawn twice, so it still shows `0`.
