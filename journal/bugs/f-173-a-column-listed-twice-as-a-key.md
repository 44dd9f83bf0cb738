# F-173: A column that was listed twice could not be a key

**How it showed.** An independent tester's random queries found it while attacking [F-162](f-162-a-wildcard-of-a-join-in-parentheses.md). `SELECT a.*, a.x AS x FROM a JOIN b … ORDER BY x` got `42000` if `b` had an `x` too.
The last release answered it only if `b` was a subquery whose columns it failed to list, so there the fix of F-162 was a regression.

**Cause.** The alias is told from the wildcard's column only if the two are surely one value. It was compared with the bare name, which means no one column in such a join.

**Fix.** It is also compared with the column that the wildcard lists.

**Test.** The case of F-173.

**Cost.** None.

**Attack.** An independent tester compared 225 queries with an alias beside a wildcard with PostgreSQL and `ca3d9625`. None had become worse. [A merged column beside its own side still cannot be a key](f-176-what-an-attack-on-merged-names-found.md).
