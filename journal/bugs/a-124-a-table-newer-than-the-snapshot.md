# A-124: A `REPEATABLE READ` query of a table that is newer than its snapshot gets `42P01` (open)

**How it showed.** An independent tester of A-119 began such a transaction with `CREATE SCHEMA IF NOT EXISTS public`. Another then created a table, and a query of it got `42P01`. PostgreSQL finds it empty.
`ca3d9625` gives `42P01` too if the transaction began with a query, as the page of A-112 notes. After an idle command it took a later snapshot and found the table, so the fix of A-119 widens this to those transactions.

**Cause.** A query looks names up in the catalog of its snapshot. PostgreSQL uses the newest catalog.

**Why it is open.** It was found shortly before the release, and no fix has been tried.

**Test.** Its case, which is expected to fail.
