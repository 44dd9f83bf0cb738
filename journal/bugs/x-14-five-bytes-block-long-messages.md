# X-14: Five bytes from one client block every other client's long statements

**How it showed.** The header of a message of 30 MiB reserved the node's whole budget for long messages, for 270 seconds.

**Cause.** There was one budget and one queue for all roles.

**Fix.** A role may hold two thirds of the budget, and waits for its share in a queue of its own. The buffer is now allocated once, so a
message needs twice its size and not three times, and the longest still fits in a share. Reserving as the bytes arrive was rejected,
because honest clients could then each hold half of what they need, and all fail.

**Test.** `greedy_roles::unsent_long_messages_do_not_block_those_of_other_roles`.

**What is left.** A message that needs more than the remaining third still waits for the holder, and two roles together can hold
everything. The wait has no deadline of its own.
