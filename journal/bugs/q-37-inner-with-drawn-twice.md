# Q-37: A `WITH` inside a recursive query was drawn once for each term

**How it showed.** An independent review of [N-18](n-18-rare-forms.md) found that the two terms of `WITH RECURSIVE r AS (WITH k AS (SELECT random()) … UNION …)` saw different values.

**Cause.** Each term is given a copy of the inner `WITH`.

**Fix.** It is refused with `0A000` if it has a random value, as it was before.

**Test.** `two_spellings.slt`.

**Cost.** That refusal. The inner query can be moved beside the recursive one.

**Later.** [K-32](w-49-with-query-has-no-identity.md) computes such a query once, and the refusal has gone.
