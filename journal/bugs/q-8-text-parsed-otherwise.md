# Q-8, N-19: Text was parsed with another meaning

**Who found it.** The directed review of `d69194e` found Q-8.

**How it showed.** `y ISNULL` returned `y`. `@ 2 - 7` was -5, and `2 ^ -3 ^ 2` was 512. `~` and `OPERATOR(…)` bound too loosely. `X'41'` was a `bytea`, `0b101` was 0,
`'abc'::"char"` and `'{abc}'::varchar(2)[]` kept all their letters, and a `JOIN` with no `ON` was a cross join. `x>-1` failed with `42883`.

**Cause.** The parser's tokens and its order of operators are not quite PostgreSQL's.

**Fix.** `syntax/src/lexical.rs` splits a sign from the operator before it, and refuses bit strings. `syntax/src/grammar.rs` reads `ISNULL` and the prefix operators itself, and
gives each operator PostgreSQL's precedence. The repair of `-2 ^ 2` in the tree is gone. A join needs its condition.

Stored text is read by `parse_stored`, so an old view or default may still have `X'41'`, a bare `JOIN`, or `a ~ '^' || b`, which would now be an error of types.
New text is printed with parentheses wherever the two readings differ.

**Test.** `grammar.slt`, and `text_that_an_earlier_version_stored_keeps_its_meaning`.

**Cost.** A client can no longer write those three forms, nor restore a dump that has them. An old view or default with `@ 2 - 7` now has PostgreSQL's meaning.
