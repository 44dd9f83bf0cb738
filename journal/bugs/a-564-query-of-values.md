# A-564: `CREATE TABLE … AS VALUES` hides a function's writes

**Found by** an independent test of the fixes of sources, by a model.

**How it showed.** A session of MariaDB logged `CREATE TABLE made AS VALUES (f())` as a statement. The mirror lacked the function's updates, with no `error`.

**Cause.** A query in `CREATE TABLE` was known only by the word `SELECT`.

**Fix.** `VALUES` counts too, outside a partition's bounds, and so does MySQL's `TABLE`. Every query has one of the three.

**Test.** `a_logged_query_of_values_is_noticed`. Only a unit test has `TABLE`.

**Cost.** None.
