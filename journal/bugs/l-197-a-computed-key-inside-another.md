# L-197: A view did not restore into PostgreSQL if one computed key contained another

**How it showed.** An independent tester of the fix of [L-193](l-193-a-key-that-a-view-did-not-need.md) found that bug still there for `SELECT id, extract(year FROM day), extract(year FROM day) + n … GROUP BY 1, 2, 3`. `ca3d9625`'s dump had restored.

**Cause.** Keys were left out from the inside, so the outer one was no longer recognized, and `n` counted as needing the primary key.

**Fix.** They are left out from the outside in.

**Test.** The case, which restores into both.

**Cost.** None.
