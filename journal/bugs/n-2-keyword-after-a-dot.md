# N-2: `t.user` was the session's user

**Who found it.** The directed review of `d69194e`.

**How it showed.** On a table with a column `"user"`, `DELETE FROM sales s WHERE s.user <> 'bob'` deleted Bob's rows too. Seven other keywords, such as `current_date`, did the same.

**Cause.** The parser reads these words as calls that need no parentheses, even after a dot, and the qualifier of a call is dropped.

**Fix.** Such a word is quoted in the tokens if it follows a dot, so every statement and every stored view sees a column.

**Test.** `names.slt`.

**Cost.** `pg_catalog.current_user` is no longer accepted. PostgreSQL refuses it too. A stored view that has `t.user` now shows the column.
