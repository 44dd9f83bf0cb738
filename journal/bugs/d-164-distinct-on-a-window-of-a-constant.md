# D-164: `DISTINCT ON` a window over a constant key of grouping sets gets `42000` (open)

**How it showed.** An independent tester of D-156 found it. On `ca3d9625` the query had a wrong answer.

**Cause.** The fix of D-156 marks such a key in the select list and in `ORDER BY`, but not in `DISTINCT ON`, so they no longer match.

**Why it is open.** It was found shortly before the release, and no fix has been tried.

**Test.** Its case, which is expected to fail.
