# S-90: Trailing spaces are lost or ignored in five rare places (open)

**How it showed.** An independent comparison with PostgreSQL found these.
- The text of a row trims a `BPCHAR` that has no length.
- Rows whose `CHAR(n)` fields differ in length lose their padding in a `UNION` or a `CASE`.
- A parameter that is a text is compared with a `CHAR(n)` as a quoted literal is, so its trailing spaces do not count.
- The column that a right join merges has the type of the right side if the query has `GROUP BY` of that side, or if the two are `TEXT` and `VARCHAR`. That is what is left of [Q-90](q-90-merged-strings.md).
- `ALTER … SET DEFAULT 'x ', ALTER … TYPE text` of a `BPCHAR` trims the default.

**Cause.** In the first two, a row value holds its fields trimmed, and one layout for each column pads them. The third follows from letting a text parameter take its type from its place, which drivers need for dates.
In the last, the actions run as they are written, and PostgreSQL changes types first.

**What was tried.** The first two are [fixed](d-37-char-has-one-set-of-rules.md), but for a query that compares its rows, which is K-55. Nothing has been tried for the others.

**Test.** The cases of S-90, which are expected to fail.
