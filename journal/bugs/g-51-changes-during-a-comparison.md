# G-51: New changes are shown before a long comparison ends

**Found by** the model that fixed Y-40, by reading.

**How it showed.** The server took a write without its log, and another with it. While the comparison was held up, the mirror had only the second. `error` said that it was comparing.

**Cause.** New changes wait for [a comparison](../comparing-a-mirror.md) only for 20 seconds, or until a try fails.

**Fix.** None: **it is open.** Waiting to the end would stall a large mirror after every ordinary restart, for as long as a copy takes.

**Test.** `no_new_change_is_shown_before_a_comparison_that_is_held_up`, which is expected to fail.

**Cost.** None.
