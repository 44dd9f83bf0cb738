# S-90: Trailing spaces are lost or ignored in five rare places (open)

**How it showed.** An independent comparison with PostgreSQL found these.
- The text of a row trims a `BPCHAR` that has no length.
- Rows whose `CHAR(n)` fields differ in length lose their padding in a `UNION` or a `CASE`.
- A parameter that is a text is compared with a `CHAR(n)` as a quoted literal is, so its trailing spaces do not count.
- The column that a right join merges has the type of the right side if the query has `GROUP BY` of that side, or if the two are `TEXT` and `VARCHAR`. That is what is left of [Q-90](q-90-merged-strings.md).
- `ALTER … SET DEFAULT 'x ', ALTER … TYPE text` of a `BPCHAR` trims the default.

**Cause.** In the first two, a row value holds its fields trimmed, and one layout for each column pads them. The third follows from letting a text parameter take its type from its place, which drivers need for dates.
In the last, the actions run as they are written, and PostgreSQL changes types first.

**Fix, in part.** The first two are [fixed](d-37-char-has-one-set-of-rules.md), but for a query that compares its rows, which is K-55. A new default is set after its column is retyped.
A parameter that the client declares as `text`, and that ends in a space, is cast to `text` where it is compared. The right join under such a `GROUP BY` is refused with `0A000`, unless it is in a stored view.

**What is left.** A parameter with no declared type is described as `text` both where PostgreSQL would make it one and beside a `CHAR(n)`. Drivers that ask for that description send padded values back, and they must match.
To tell the two apart, every place of a parameter would have to be typed in PostgreSQL's order, and each that was missed would lose rows of an everyday query. So that was not built.
A merged `TEXT` and `VARCHAR` have the right values under the wrong name of a type.

**Test.** The cases of S-90. That of a parameter with no declared type is expected to fail.

**Cost.** That refusal. A query with such a parameter is not cached, and is planned twice if the parameter is meant as another type.
