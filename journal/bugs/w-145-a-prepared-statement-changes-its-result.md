# W-145: After an `ALTER`, a driver decoded a prepared statement's rows by an old description

**How it showed.** An independent tester of clients widened a column to `bigint` under a statement that JDBC had run five times. It then read 0 for 1234. After a swap of tables, `SELECT *` gave one column's values under another's name, in asyncpg too.

**Cause.** A result was compared only with a description of the statement, and only by its types. JDBC describes just the first portals.

**Fix.** A statement remembers a hash of the names and types that the client was last told, by either kind of `Describe`. A portal that is run without a new description must match it, or gets `0A000`, as in PostgreSQL.
The error names PostgreSQL's routine, by which JDBC and asyncpg know to prepare the statement again.

**Test.** Two cases in `tests/bugs/protocol/portals.py`.

**Cost.** A client that keeps a description now gets that error after a column is renamed, as it does from PostgreSQL. Lengths and scales are not compared, since no value is decoded by them.

**Attack.** An independent tester changed columns under JDBC and asyncpg, with `RETURNING`, batches and retries. They behaved as with PostgreSQL, and no write was applied twice. About 2,800 queries were compared with their descriptions.
That found [W-171](w-171-a-quotient-of-a-null.md). It also found [W-178](w-178-a-null-before-except.md).
Another changed columns under pgx, in its five modes, which behaved as with PostgreSQL. node-postgres describes every portal, so it gets the new columns where PostgreSQL gives `0A000`.
