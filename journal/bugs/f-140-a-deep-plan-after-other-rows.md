# F-140: A deep plan still fails on several nodes once rows have been sent

**How it showed.** An independent review of [F-115](f-115-deep-and-large-plans-in-stages.md) put a grouped sum of seventy terms in a `UNION ALL` with 30,000 other rows.
In stages, 15 of 20 runs failed with `0A000` or `54001`, and on the last release 19. When it was gathered, 7 failed. None gave a wrong result, and an `INSERT` of it wrote all or nothing.

**Cause.** Only a worker found that a plan is too deep to decode. By then the client might have rows of the other side, so the query could not be run again on one node.

**Fix.** The coordinator encodes and decodes each stage or fragment of more than 24 levels before it starts an attempt. If the decoding fails, the query runs on one node.

**Test.** The case of F-140. Only its failure depended on timing.

**Cost.** That trial, for deep plans.
