# X-136, X-140: A name in a view came to mean another column beside a semi join, or in a sort key after parentheses

**How it showed.** An independent tester found them while attacking [X-130 to X-133](x-130-names-that-a-views-text-hid.md). An `ALTER TABLE` succeeded, and a name then meant a column of an outer query.

- **X-136.** The side that a `LEFT SEMI JOIN` or an anti join leaves out had a column of that name. It is older than that fix.
- **X-140.** The name was in the key of `(SELECT … LIMIT …) ORDER BY … LIMIT …`, or of parentheses with their own `ORDER BY` or `WITH`. The fix of X-131 had caused it, and it was never released.

**Cause.** `ALTER` took a column or a `WITH` query to hide one further out, where the planner does not see it.

**Fix.** In a view with such a form, no name is taken to hide another.

**Tests.** The cases of those ids. Since [X-141](x-141-a-with-inside-parentheses.md), only an older view can have the form with `WITH`, and that was tried by hand.

**Cost.** Such a view may cause a needless `2BP01` for a column whose name it uses for another.

**Attack.** An independent tester made 11 changes under each of 37 views with semi joins, anti joins, wildcards or sort keys after parentheses. No answer changed, though those of 11 views did on `ca3d9625`. The only new needless refusal was the cost above.
