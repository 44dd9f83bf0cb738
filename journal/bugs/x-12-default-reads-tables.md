# X-12: A default reads tables with the rights of whoever inserts

**Who found it.** The directed review of `d69194e`.

**How it showed.** With `DEFAULT ARRAY(SELECT word FROM secrets)`, a superuser's `INSERT` copied its own `secrets` into the owner's table.

**Cause.** The refusal of subqueries listed three kinds of expression, and this is a fourth: a call whose argument is a query.

**Fix.** A new default may have no query node at all. One that is already stored is refused, when it is used, if it names a relation.

**Tests.** The test of views and defaults in `privileges::`, and `a_default_that_is_already_stored_names_no_relation`.

**Cost.** A write that needs such an old default fails with `0A000` until the default is changed. The table stays readable, and writes
that give the column a value work.
