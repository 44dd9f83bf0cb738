# X-139: A view needlessly keeps a column from being dropped or added (open)

**How it showed.** Independent testers found it while comparing migrations with PostgreSQL's. These get `2BP01`:

- `DROP COLUMN` of an unused column under `(t JOIN u …) AS j`, or of one whose name the view has only as an alias in `DISTINCT ON`.
- `ADD s`, where the view has `to_json(s)` of an outer row `s` in a subquery that reads the table.

**Cause.** A view's uses are [told from its text](x-130-names-that-a-views-text-hid.md), which errs towards a refusal.

**Why it is open.** No answer is wrong, and a mistake the other way lets a name mean a hidden column, as [X-140](x-136-scopes-that-are-not-sure.md) did. No fix has been tried.

**Tests.** The three cases, which are expected to fail.
