# F-166: A `RESTART` ran before the other alterations of its column

**How it showed.** An independent tester found it while attacking [F-161](f-157-rare-keys-and-clauses-failed.md). `ALTER a RESTART WITH 3000000000, ALTER a TYPE BIGINT` got `22003`, and `ALTER a RESTART, DROP a` was accepted.

**Cause.** It ran where it was written.

**Fix.** It runs with `SET DEFAULT`, after columns have been dropped and retyped.

**Test.** The case of F-166.

**Cost.** None. `ALTER a TYPE BIGINT, DROP a` still drops the column, where PostgreSQL gives `42703`. To restart, drop and add one column in one statement is still refused.

**Attack.** An independent tester put `RESTART` beside another `RESTART`, a new identity, a new column and a change of type, and found nothing.
