# CI-3: The scheduler counts a load twice

**Who found it.** An independent test of why CI failed, by a model, at `89f9c351`.

**How it showed.** A first load of half the rows that call for a split was split in eight, if its node's heartbeat was late.

**Cause.** The scheduler added the rows that the delta had to those that the writer's last heartbeat called incoming.

**Fix.** It [takes the larger of the two](../flaky-tests.md#a-fold-while-folding-was-off).

**Cost.** None.

**Test.** `first_splits.a_load_is_counted_once_although_its_node_is_late_with_a_heartbeat`, which pauses the writer just after its commit.
