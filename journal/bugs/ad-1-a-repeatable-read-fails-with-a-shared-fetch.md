# AD-1: A repeatable read fails with another query's fetch

**Who found it.** An independent test of the fixes of the delta, by a model.

**How it showed.** While both replicas restarted, a repeatable reader asked for a column that a plain query was already fetching. It got that query's `40001`.

**Cause.** LM-10's first fix made a request wait if its own snapshot was pinned. But queries share requests, and this one was the other's.

**Fix.** Each pinned reader tries again by itself, whoever's request failed. See `crates/scan/src/reader/outages.rs`.

**Cost.** None.

**Test.** `only_the_repeatable_read_waits_when_two_queries_share_a_fetch`, in `tests/bugs/delta/lasting_snapshots.py`.
