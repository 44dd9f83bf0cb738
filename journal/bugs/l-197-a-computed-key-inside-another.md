# L-197: A view did not restore into PostgreSQL if one computed key contained another

**How it showed.** An independent tester of the fix of [L-193](l-193-a-key-that-a-view-did-not-need.md) found that bug still there for `SELECT id, extract(year FROM day), extract(year FROM day) + n … GROUP BY 1, 2, 3`. `ca3d9625`'s dump had restored.

**Cause.** Keys were left out from the inside, so the outer one was no longer recognized, and `n` counted as needing the primary key.

**Fix.** They are left out from the outside in.

**Test.** The case, which restores into both.

**Cost.** None.

**The attack.** An independent tester dumped 398 grouped views, most of them random ones with nested keys, and restored them into both. The fix held, but for [L-200](l-200-a-key-spelled-in-two-ways.md) and [L-201](l-201-a-subquery-repeats-a-computed-key.md), which it did not cause.
Ten others met [L-196](l-196-views-that-are-not-restored-or-replaced.md), and two were said to need a key that they could do without. Nine have other rows in PostgreSQL 15, which computes a subquery again where a grouping set lacks it as a key. With a column in its place, it gives Silt's rows.
