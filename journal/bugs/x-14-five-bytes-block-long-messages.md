# X-14: Five bytes from one client block every other client's long statements

**Who found it.** The directed review of `d69194e`.

**How it showed.** The header of a message of 30 MiB reserved the node's whole budget for long messages, for 270 seconds.

**Cause.** There was one budget and one queue for all roles.

**Fix.** A role may hold two thirds of the budget, and waits for its share in a queue of its own. The buffer is now allocated once, so a
message needs twice its size and not three times, and the longest still fits in a share. Reserving as the bytes arrive was rejected,
because honest clients could then each hold half of what they need, and all fail.

That still let two roles hold everything, with no deadline for those who waited. So a role may also take only seven eighths of what the
others have left, and no queue is shared between roles. A message that is first in its role's queue and gets no room for 30 seconds is
skipped, and answered with `53000`.

**Tests.** `greedy_roles::unsent_long_messages_do_not_block_those_of_other_roles` and `two_roles_cannot_block_long_messages_and_no_message_waits_for_ever`.

**Cost.** A message that needs nearly a whole share gets `53000` if other roles keep a quarter of the budget busy for 30 seconds.
