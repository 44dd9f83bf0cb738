# K-123: A wide cast that is a key of groups cannot be compared

**How it showed.** In an independent review of [D-105](d-105-wide-cast-overflows.md), `… GROUP BY n::numeric(65,30) HAVING n::numeric(65,30) > 1` failed with `42803`. It had been right.

**Cause.** The cast in the comparison kept its 65 digits, and that in the key was narrowed, so they were no longer one expression.

**Fix.** From a `SELECT` that groups by such a cast onwards, all of them are narrowed.

**Test.** `corpora.a_wide_cast_that_is_a_key_of_groups_is_compared`.

**Cost.** There they fail from 1e8, as the key does. That is a part of D-107.
