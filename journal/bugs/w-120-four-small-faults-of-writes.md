# W-120 to W-123: Four small faults of writes

An independent review found these by reading, and by comparing with PostgreSQL.

| id | how it showed | fix |
|---|---|---|
| W-120 | A second `Execute` of a portal repeated its tag. That acknowledged an `INSERT` that had been rolled back, or a `COMMIT` of a later transaction that was still open. | It fails with `55000`, as in PostgreSQL. |
| W-121 | `ALTER TABLE t ADD c …, DROP c` ran in the written order, and so could leave no `c`. | A column is dropped before one of its name is added. |
| W-122 | `LIKE … INCLUDING DEFAULTS` gave a `SERIAL` column's values again, if the same transaction had made the original. | The transaction's own values count too. |
| W-123 | `EXECUTE p(true)` gave a text parameter `t`. | A boolean is spelled out, as a cast does. |

**Tests.** The cases of those ids.

**Cost.** That error.
