# F-162: `t.*` of a join in parentheses had no columns

**How it showed.** An independent tester found it while attacking [F-150](f-150-an-ambiguous-outer-name.md). `(SELECT a.* FROM (a JOIN b ON …)) s NATURAL JOIN c` was a cross join, and `USING` got `42703`.
The last release has that too. The check of F-150 also called names of such a subquery ambiguous, in queries that the last release answered.

**Cause.** The list of a query's results looked for `a` only among the items outside parentheses.

**Fix.** It looks inside them too.

**Test.** The case of F-162.

**Cost.** A stored view with such a `NATURAL JOIN` changes to the right answer, which has fewer columns. If the view lists names for the old ones, it fails, and must be created again.

**Attack.** An independent tester ran 4,000 random queries and 280 written statements against PostgreSQL and `ca3d962`, and read 1,500 views that `ca3d962` had made. One valid form had begun to fail ([F-173](f-173-a-column-listed-twice-as-a-key.md)).
There is one more cost. A stored view that uses a name which such a subquery shares with another table now gets `42702`. PostgreSQL would not have created it.
