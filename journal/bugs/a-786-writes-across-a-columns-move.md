# A-786, A-787: A column's move stops a write with nothing to lose, and misses one to an empty table

**How it showed.** An independent test of [J-10](j-10-a-column-that-is-copied-and-dropped.md)'s fix, by a model, found the first and suspected the second.

- **A-786.** A lone `COPY FROM STDIN` got `40001` if others added a column, wrote a row, and dropped a column that it did not name. Before that fix it committed.
- **A-787.** During a `COPY` into an empty table, others ran `ADD b`, `UPDATE … SET b = a` and `DROP a`. All 300,000 rows were committed without their value, and so was that of an open `INSERT`. PostgreSQL makes the `ALTER` wait, and keeps them.

**Cause.** The check asked whether others had written the table, and not what the write held. An `UPDATE` that finds no row writes nothing. A `COPY FROM STDIN` cannot start over, since its input is gone.

**Fix.** Others' writes no longer matter. Each change is looked at while it is converted, and is refused only if it has a value for a dropped column. A null counts as one if a new column has a default, or if a partial update sets it. A bulk load already fails at any `ALTER`.

**Test.** Their cases in `tests/bugs/writes/straddlers.py`. One of J-10's expected an insert with a value to commit across a bare `ADD` and `DROP`. That cannot be told from A-787, so it now inserts no value there.

**Cost.** A write that fills a dropped column gets `40001` across an unrelated `ADD` and `DROP`, now on a quiet table too. So does any insert or update, if the added column has a default. That includes a lone `COPY FROM STDIN`, which its client must send again.

**Later.** Looking at values missed [A-903](a-903-a-null-across-a-columns-move.md), and [a fence](../a-fence-for-moved-columns.md) replaced it. A-787 stays fixed. A-786's `COPY` gets `40001` again, and its case is now one of [A-788](a-788-a-lone-copy-across-a-columns-move.md).
