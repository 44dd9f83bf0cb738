# F-155: A `LATERAL` subquery saw the items after it

**How it showed.** A few random queries of `shapes.py` in 100,000 failed with `42P01`, some of them naming an alias of the planner's.
The plainest is `a JOIN LATERAL (SELECT id + 10) l ON true FULL JOIN b USING (id)`.

**Cause.** Two passes showed such a subquery more than the items before it. The one for `USING` took `id` for the column that a later join merges.
The one that gives aliases to namesakes took an outer `q.x` for a column of the subquery itself, if that was called `q` too.

**Fix.** Each pass shows it only the items before it, as the joins up to there have left them.

**Test.** The case of F-155.

**Cost.** None. The other errors that named such an alias were [K-180](k-180-a-nearer-table-took-an-outer-name.md).

**Attack.** An independent tester put `LATERAL` subqueries and functions before, after and inside joins with `USING`, by hand and at random. The fix held. [Two older bugs](f-170-a-lateral-subquery-missed-a-name.md) showed.
