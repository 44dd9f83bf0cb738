# AU-2: A backup or a restore fails over a link of 10 Mbit/s or less

**How it showed.** An independent test of the first fix of [OP-6](op-6-transfers-fail-on-a-slow-link.md), by a model, saw both fail at 10, 5 and 2 Mbit/s.

**Cause.** Each attempt still had to get 1 MiB/s, although it shares the link with a window of at least 8 MiB.

**Fix.** That page's second: an attempt has time for the whole window. The backup of 4 MB at 2 Mbit/s then passed. A full window needs about 5 Mbit/s, by arithmetic, and the page on recovery promises 10.

**Cost.** See that page.

**Test.** OP-6's, at 20 Mbit/s.
