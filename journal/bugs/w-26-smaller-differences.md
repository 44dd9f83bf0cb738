# W-26: Smaller differences that store or return a wrong value

**Who found it.** The directed review of `d69194e`.

**How it showed.** Each is a row of the table below.

**Cause.** Each had its own.

**Fix.**

| what happened | what happens now |
|---|---|
| The second of two strings was taken for an alias. | They are joined if a line ends between them, and are otherwise a syntax error. |
| `ADD COLUMN … DEFAULT random() < 0.0001` gave every row one value, since 64 draws had agreed. | A default that calls a random function is refused, whatever it draws. |
| A default was converted to its column's type once, in its creator's time zone. | One that is rounded, or that needs a zone, is kept as an expression. |
| `UPDATE … FROM u RETURNING *` left out the columns of `u`. | It is refused. `t.*` works. |
| A unique index was forgotten, so its primary key could be dropped. | It is kept as a `UNIQUE` constraint, which `DROP INDEX` removes. |
| JSON `COPY` took the quotes off the strings in a `JSONB[]`. | They stay. |
| A binary parameter of a type that Silt lacks was read as its column's type. | It is refused. |
| A cursor outlived `ROLLBACK TO` if an older one had had its name. | Portals are numbered, and a savepoint remembers the number. |
| A `READ ONLY` transaction could turn to `READ WRITE`. | That is refused after a query or a savepoint. A new default, of the isolation level too, is for later transactions. |
| `SET silt.source` did not override `SET LOCAL`. | It does. |

The count of a `MERGE` was mended with [K-2](k-2-generated-key-adds-no-row.md).

**Test.** `write_meanings.slt`, and the cases of W-26.

**Cost.** The refusals above. A JSON row cannot leave out a column whose default is now an expression, unless the `COPY` lists the others. Indexes and defaults that
were made earlier stay as they were.
