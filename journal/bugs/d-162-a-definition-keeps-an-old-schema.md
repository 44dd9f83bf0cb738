# D-162: A view's definition keeps the schema that its table has left (open)

**How it showed.** An independent tester of W-173 made a view of `SELECT public.q.k FROM q`, and moved `q` to another schema. The view is right, but its dump gets `42703`. `ca3d9625` does the same.

**Cause.** It was not traced. The table is given its present name, and the qualifier seems not to be.

**Why it is open.** It was found shortly before the release, and no fix has been tried.

**Test.** Its case, which is expected to fail.
