# J-10: An open insert loses a value to a column that is copied and dropped

**How it showed.** An independent test of transactions and DDL, by a model, left it as a lead. While an insert was open, others ran `ADD b`, `UPDATE … SET b = a` and `DROP a` as separate transactions. The insert committed, with neither column's value. PostgreSQL makes the first `ALTER` wait.

**Cause.** The write was converted to the new schema. Only a migration in one transaction marked the schema to prevent that.

**Fix.** It gets `40001` if, since the transaction first wrote the table, that has gained a column and lost one in at least two `ALTER`s. [A-786 and A-787](a-786-writes-across-a-columns-move.md) changed which writes that applies to. A lone statement other than `COPY FROM STDIN` starts over, and a mirror is exempt.

**Test.** Its cases in `tests/bugs/writes/straddlers.py`.

**Cost.** Nothing records what the writes between the two were, or which `ALTER` came first. So a transaction that spans an unrelated `ADD` and `DROP` can fail too.
