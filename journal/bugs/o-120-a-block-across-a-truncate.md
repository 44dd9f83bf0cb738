# O-120: A block committed half before a `TRUNCATE` and half after it

**How it showed.** In an independent review of [A-75](a-75-update-across-a-truncate.md), a block ran `UPDATE t SET n = 1`. Another client emptied the table and filled it with the same row and a new one.
The block committed, and changed only the first. So it was with `DELETE` and `MERGE`, and `DO NOTHING` left out a row whose key was gone. With a `version_column`, a row that `RETURNING` had left out was written after all.

**Cause.** A block compared only the rows that it writes, and an upsert with `RETURNING` looked only for versions that had risen.

**Fix.** A block whose rows were chosen before the table was emptied fails, unless it empties the table itself. An upsert with `RETURNING` fails if any of its rows is no longer outranked.

**Tests.** The two cases.

**Cost.** Such a block gets `40001`. So does one that meets a conflict after a bulk load, or after every tablet of the table has been split twice.
