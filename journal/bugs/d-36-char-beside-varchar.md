# D-36: A `CHAR(n)` missed padded values in set operations and arrays

**How it showed.** An independent review of the fix of K-7 stored `'US '` in a `CHAR(3)` and in a `VARCHAR`, and `EXCEPT` told them apart. `'a ' = ANY(a)`,
`a[1] = 'a '` and `a @> '{"a "}'` did not find what had just been written to a `CHAR(2)[]`, nor `code = 'US '::bpchar`, as PostgreSQL dumps a view.

**Cause.** The stored values had lost their trailing spaces, and in these places the values that they met had not.

**Fix.** A `VARCHAR` or a `TEXT` that follows a `CHAR(n)` in a set operation, `CASE`, `coalesce` or the like is trimmed, as are the operands of searches in arrays. A cast to
`bpchar` is trimmed where a `VARCHAR` is.

**Test.** `equal_values.slt`.

**Cost.** Clients are told that a cast to `bpchar` is a `VARCHAR`, and no longer a `TEXT`.

**What was left** was [D-37](d-37-char-has-one-set-of-rules.md), which has since been fixed. An array that is computed from `VARCHAR`s is taken for one of `TEXT`, and is not trimmed. A `VARCHAR` that is altered to
`CHAR(n)` stays a `VARCHAR(n)`, since its stored values would have to be rewritten. A later review found that `unnest` and some casts to `bpchar` are not trimmed either (K-44).
