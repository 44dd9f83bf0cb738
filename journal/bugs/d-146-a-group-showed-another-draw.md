# D-146: A group showed another draw of its random key

**How it showed.** An independent tester of [D-141](d-141-an-array-loses-the-sign-of-its-zero.md) found it. `SELECT to_jsonb(floor(random() * 2)), count(*) … GROUP BY 1` could show one key twice.
So could an interval, a `BPCHAR`, and an array or a row of floats. A random key also lost the sign of its zero. `ca3d9625` has the first fault too.

**Cause.** Such a group is found by a key that is made of its value, and shows the value by an aggregate. Each of the two drew for itself.

**Fix.** A volatile key is computed once, in a projection below the grouping.

**Test.** The case of D-146.

**Cost.** None is known.
