# K-97: More rare syntax fails (open)

**How it showed.** Other projects' tests have these valid forms, which Silt refuses: a subquery that begins with a parenthesis, as a value or after `ANY`; `(VALUES …)` as a value; `FETCH` before `OFFSET`; nested `GROUPING SETS`;
`ROWS FROM`; `USING (…) AS`; an `ESCAPE` that is no literal; and `string_agg(DISTINCT …)` with a column as its separator.

**The cause.** Most are missing from the parser. Each is an error, and none a wrong answer.

**The fix, in part.** [`rare_clauses.rs`](../../crates/syntax/src/tree/rare_clauses.rs) finds the subqueries among the tokens, flattens the grouping sets, and puts an `OFFSET` before its `FETCH`. No fix has been tried for the rest.

**The tests.** `corpora.rare_subqueries_and_clauses_are_answered`, `fetch_may_come_before_a_computed_offset`, and `more_rare_syntax_is_answered`, which is expected to fail.
