# S-85: A number that has not committed is said to have

**How it showed.** An independent review of [W-83](w-83-query-in-a-resend-fails.md) gave a resend a new number after its `RETURNING`, and then named a missing table. It was told that "this sequence number has been
committed", and to go on with the next. A client that did so would skip a transaction. No release had this.

**Cause.** The refusal asked whether the block had ever been a resend.

**Fix.** It asks whether the block's present role, source and number are those that the log called committed.

**Test.** The case of S-85.

**Cost.** None.
