# S-90: Trailing spaces were lost or ignored in five rare places

**How it showed.** An independent comparison with PostgreSQL found these.
- The text of a row trims a `BPCHAR` that has no length.
- Rows whose `CHAR(n)` fields differ in length lose their padding in a `UNION` or a `CASE`.
- A parameter that is a text is compared with a `CHAR(n)` as a quoted literal is, so its trailing spaces do not count.
- The column that a right join merges has the type of the right side if the query has `GROUP BY` of that side, or if the two are `TEXT` and `VARCHAR`. That is what is left of [Q-90](q-90-merged-strings.md).
- `ALTER … SET DEFAULT 'x ', ALTER … TYPE text` of a `BPCHAR` trims the default.

**Cause.** In the first two, a row value holds its fields trimmed, and one layout for each column pads them. The third follows from letting a text parameter take its type from its place, which drivers need for dates.
In the last, the actions run as they are written, and PostgreSQL changes types first.

**Fix, in part.** The first two are [fixed](d-37-char-has-one-set-of-rules.md). A new default is set after its column is retyped.
A parameter that the client declares as `text`, and that ends in a space, is cast to `text` where it is compared. One with no declared type, which ends in a space and has several places, gets the type of its first place.
[`parameter_spaces.rs`](../../crates/query/src/planner/parameter_spaces.rs) finds that by planning the query with a probe in each place.
One that is a `CHAR` but ends in no space is cast only where it is compared, so no result changes its type. Among the constants of an `IN` list, a `BPCHAR` is a trimmed literal.
A plain value of `VALUES` that ends in a space is a `CHAR` or a text in `DO UPDATE` too. In `MERGE`, the query computes a plain value that `ON` names too. These four mended 187 of 288 differences among 1,762 generated runs, and made none.
A merged string has the type of the left side also for `TEXT` and `VARCHAR`. Under a `GROUP BY` of the right side it is a cast of that side's column, in old views too.

**What failed.** To trim the value of a parameter that is a `CHAR`, wherever it is read as a text. `c = $1 AND v = $1` then missed a padded `VARCHAR` that it had found. So it is bound as a `BPCHAR`.
To type every repeated parameter so, whatever its value, was built too. It mended the `VARCHAR` below, but broke everyday statements with no space in any value: `UPDATE t SET s = upper($1) WHERE c = $1` was refused, and
`SELECT CASE WHEN c = $1 THEN s ELSE $1 END` no longer had the type that it had been described with. It also keeps every query that repeats such a parameter out of the plan cache.
The `CASE` that types a merged string is not allowed under that `GROUP BY`, and the cast cannot tell one join from another.

**Cost.** That refusal, and `0A000` for such a parameter if a write's values and its condition give it different types, or if its type changes that of a result that was described. A query with such a parameter is not cached, and is planned up to three times. So is one that repeats any parameter with no declared type, if its tables have both a `CHAR(n)` and a `VARCHAR`.

**The rest.** The probes and the casts now share one list of the places that compare, which gained arrays after `ANY`, rows, a simple `CASE`, and an `IN` of one item or of a subquery. A parameter that was only described as a `VARCHAR` is bound as one with no type.
The others are refused: an expression that `GROUP BY` repeats, the condition of `DO UPDATE` and that of a later `WHEN` with `42P08`, and the join of several pairs of types with `0A000`.

**Test.** The cases of S-90.
