# X-53, X-54: A parameter does not take the type of its place

**How it showed.** An independent review compared some 250 prepared statements with PostgreSQL's. Once a statement had been described, `c = ANY($1)` on a `CHAR(n)` missed the row for `{"a "}`, in
`UPDATE` and `DELETE` too, and a parameter that was declared `bpchar` kept its padding (X-53). `WHERE $1`, `NOT $1`, `generate_series(1, $1)`, `ntile($1)`, `ROWS $1 PRECEDING`, `$1 || id` and
`UNION SELECT $1` failed, when described or always (X-54).

**Cause.** One text takes its type from its context, but an array of texts was cast to `text[]`. And DataFusion infers a placeholder's type only from the other operand, whatever the operator.

**Fix.** An array of texts after `= ANY` or `<> ALL` is bound like a quoted literal, and a `bpchar` loses its padding when it is bound. A parameter with no type of its own is cast where its
place allows only one. While a statement is described, constants stand in the places where no placeholder can be planned, and if that fails, the operands of `||` are tried as text.

**X-55.** Trimmed, such a parameter was a text, so the trailing spaces of a `VARCHAR` beside it counted. It now keeps the type [`BPCHAR`](d-37-char-has-one-set-of-rules.md) instead, as does an array of them.
So it no longer takes the type of a date or a number beside it, which PostgreSQL refuses too.

**Tests.** `parameters::` in the cluster tests.

**Cost.** None. A bare parameter in a set operation is described as text, whatever the other side is, and its value is then read as that side's type.
