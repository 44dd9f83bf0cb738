# X-128: A select list could not begin with a column or a table called `top`

**How it showed.** An independent review gave a view that name. `SELECT top FROM boxes` and `SELECT top.id FROM top` got `42601`.

**Cause.** The parser reads another dialect's `SELECT TOP 5` in every dialect.

**Fix.** `top` is no keyword.

**Test.** The case.

**Cost.** `SELECT TOP 5 …` gets `42601`, as in PostgreSQL, where it got `0A000`.

**Attack.** An independent tester used `top` as a column, a table, a view, a window, a `WITH` query and an alias, in queries and in writes, and found nothing.
