# A-274: At an election, a namesake displaces a live node

**How it showed.** An independent test of scaling, by a model, found it. A second `query-1` stood by. After a change of leader the first became `starting`, and its repeatable read got `40001`.

**Cause.** A new leader gave a name to whoever reported first.

**Fix.** The address in the catalog counts as heard when the leader begins.

**Test.** The cases of A-274.

**Cost.** A node that comes back at another address just after an election waits up to `log.down_after`.
