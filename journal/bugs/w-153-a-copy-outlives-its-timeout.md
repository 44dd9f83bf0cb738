# W-153: `COPY FROM STDIN` ignored a cancel while it computed defaults

**How it showed.** An independent tester of clients copied into a table with a slow default. It took 57 s under a timeout of half a second.

**Cause.** Only the start and the end of a `COPY` could be interrupted, and not the work for each piece of its data.

**Fix.** That is watched too.

**Test.** A case in `tests/bugs/sql/generated_sql.py`.

**Cost.** None is known.

**Attack.** An independent tester sent cancels at random times during 389 copies: alone, in a transaction, and after a savepoint. They stopped 149. The table then had all the rows that were acknowledged, and no others.
