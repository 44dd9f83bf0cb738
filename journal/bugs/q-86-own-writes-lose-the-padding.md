# Q-86: A transaction that had written a table read its `CHAR(n)` columns as texts

**How it showed.** An independent review of [K-75 and K-77](k-75-bpchar-column-lost-its-spaces.md) found that an `ALTER TABLE` with two actions took the trailing spaces from every `BPCHAR` column of its table.
So did an `UPDATE` of another column, after any write to the table in its transaction. A query there got no padding, and `code = 'US '` was false.

**Cause.** A transaction's view of a table is a union of its stored rows, with casts, and its own. The [rules for padding](d-37-char-has-one-set-of-rules.md) took that for a user's union of a text and a `CHAR(n)`, which is a text.

**Fix.** No rule of a type is applied inside that view, and its columns have the types of the table's.

**Tests.** The cases of Q-86.

**Cost.** None.
