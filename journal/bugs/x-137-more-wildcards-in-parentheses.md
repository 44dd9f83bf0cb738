# X-137: `RETURNING (t.*)` and `ROW((t.*))` gave the row as one value

**How it showed.** An independent tester found it while attacking [X-134](x-134-a-wildcard-in-parentheses.md). PostgreSQL lists the columns there too.

**Cause.** That fix reached only select lists.

**Fix.** A client's wildcard also loses its parentheses in `RETURNING` and as a field of a row. A stored view keeps its meaning.

**Test.** The case.

**Cost.** An old view [changes in a dump](x-142-an-old-wildcard-in-a-dump.md). For the row as one value, write `t`.

**Attack.** An independent tester compared some 60 statements with wildcards with PostgreSQL and `ca3d9625`, and most of them as views through an upgrade, a dump and `ALTER`. It found [X-142](x-142-an-old-wildcard-in-a-dump.md) and [X-143](x-143-two-forms-with-parentheses.md).
`to_json(ROW((t.*)))` had given a wrong answer, and now gets `0A000`, as `to_json(ROW(t.*))` does.
