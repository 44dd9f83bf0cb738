# D-161: `unnest` of an array of rows is refused in `FROM` even where its columns are not listed (open)

**How it showed.** An independent tester of X-138 counted the rows of such a call, and read them whole. Both were right on `ca3d9625`, and now get `0A000`.

**Cause.** The fix of X-138 refuses the call whatever the query reads of it. That fix stays, since its bug was a wrong answer.

**Why it is open.** It was found shortly before the release, and no fix has been tried.

**Test.** Its case, which is expected to fail.
