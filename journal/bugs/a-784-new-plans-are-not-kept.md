# A-784: Once the plan cache is full, a new dashboard's plans are not kept

**How it showed.** An independent test of the fix of [A-700](a-700-kept-plans-fill-a-node.md), by a model, sent 700 shapes, and then refreshed a dashboard of 60 tiles. They went on taking 3.9 ms, where they had come down to 1.5.

**Cause.** That fix removed a key before it inserted it. So the cache forgot that it had lately evicted that key, and took each return for a first visit.

**Fix.** Nothing is removed. An entry that has grown is replaced where it is.

**Test.** `keys_that_keep_coming_displace_those_that_no_longer_do`.

**Cost.** None.
