# X-137: `RETURNING (t.*)` and `ROW((t.*))` gave the row as one value

**How it showed.** An independent tester found it while attacking [X-134](x-134-a-wildcard-in-parentheses.md). PostgreSQL lists the columns there too.

**Cause.** That fix reached only select lists.

**Fix.** A client's wildcard also loses its parentheses in `RETURNING` and as a field of a row. A stored view keeps its meaning.

**Test.** The case.

**Cost.** None that is known. For the row as one value, write `t`.
