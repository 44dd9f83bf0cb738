# D-146: A group showed another draw of its random key

**How it showed.** An independent tester of [D-141](d-141-an-array-loses-the-sign-of-its-zero.md) found it. `SELECT to_jsonb(floor(random() * 2)), count(*) … GROUP BY 1` could show one key twice.
So could an interval, a `BPCHAR`, and an array or a row of floats. A random key also lost the sign of its zero. `ca3d9625` has the first fault too.

**Cause.** Such a group is found by a key that is made of its value, and shows the value by an aggregate. Each of the two drew for itself.

**Fix.** A volatile key is computed once, in a projection below the grouping.

**Test.** The case of D-146.

**Cost.** None is known.

**Attack.** An independent tester tried about 40 groupings by a draw or by the clock, with repeated keys, grouping sets, `HAVING`, windows and subqueries. The fix broke nothing, but they showed the older [D-156](d-156-a-window-over-a-constant-key.md).
