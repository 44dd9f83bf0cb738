# K-97: More rare syntax fails (open)

**How it showed.** Other projects' tests have these valid forms, which Silt refuses: a subquery that begins with a parenthesis, as a value or after `ANY`; `(VALUES …)` as a value; `FETCH` before `OFFSET`; nested `GROUPING SETS`;
`ROWS FROM`; `USING (…) AS`; an `ESCAPE` that is no literal; and `string_agg(DISTINCT …)` with a column as its separator.

**The cause.** Most are missing from the parser. Each is an error, and none a wrong answer. No fix has been tried.

**The test.** `corpora.more_rare_syntax_is_answered`.
