# D-162: A view's definition keeps the schema that its table has left

**How it showed.** An independent tester of W-173 made a view of `SELECT public.q.k FROM q`, and moved `q` to another schema. The view is right, but its dump gets `42703`. `ca3d9625` does the same.

**Cause.** A qualifier lost its old schema only if `FROM` spelled the table in the same way.

**Fix.** It also loses it if `FROM` has the bare name.

**Test.** Its case.

**Cost.** None that is known.
