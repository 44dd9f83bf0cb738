# D-151 to D-153, D-155: `clock_timestamp()` was refused, or went back (D-153 is open)

**How it showed.** An independent tester of [D-144](d-144-the-clock-stood-still.md) found three forms that got `0A000`, and that `ca3d9625` answers.

| Id | Form | Cause | Fix |
|---|---|---|---|
| D-151 | `(at, k) < (clock_timestamp(), 0)` in a write that has a `WITH` | Such a write was not planned again with one time, lest its parts disagree. | It is, and all the rows of its `WITH` are then kept for the other parts. |
| D-152 | A call in `LIMIT` or `OFFSET`, in a stored view too | A volatile count is not known when the query is planned. | A count is computed once, so it gets the statement's time. |
| D-153 | A `WITH` query that is read twice, refers to an outer query, and reads a view that calls it | The second planning stops only the calls in the query's own text. | None was tried. Each view is planned once for a statement, and would need a second plan. |

**D-155.** The first fix of D-151 gave that part the statement's time, as other queries and writes already got. Its fixer found by its test that the clock then went back, in those too.
After `SET at = clock_timestamp()`, `RETURNING (at, k) <= (clock_timestamp(), k)` was false. So was that condition on a view's `clock_timestamp()`.
Such a query now gets the time of its planning, and so do the views that it reads. A view that is itself planned again keeps the statement's time, since the parts of a write must agree about its rows.

**Tests.** The cases of these ids. That of D-153 is expected to fail.

**Cost.** Such a write holds the rows of its `WITH` in memory, and the part that was planned again reads the clock once.

**Attack.** An independent tester compared about 35 queries and writes that read the clock with PostgreSQL and `ca3d9625`, and read the queries as old views. A prepared statement got a new time at each run. [A row that the write leaves out can now fail it](d-157-what-an-attack-on-the-clock-and-regclass-found.md).

**Undone.** A clock that stands still is a wrong answer (D-144), and it took a second planning. So `clock_timestamp()` is refused again wherever `random()` is, which ends D-157 too.
