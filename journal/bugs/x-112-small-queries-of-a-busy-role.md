# X-112: A busy role's small queries failed while their memory was free

**How it showed.** An independent review read the fix of [X-100](x-97-one-role-takes-a-budget.md). If one role's large queries held over half of `engine.memory_bytes`, and another's then took what they could,
even the smallest query of the first got `53000`. The eighth that is kept for small queries was still free.

**Cause.** A role's share shrinks as others grow, and so could fall below what the role already held.

**Fix.** Its small queries may fill fifteen sixteenths of what others have left, though still only thirteen of the whole budget. That is always more than its large ones can hold.

**Test.** `the_large_queries_of_two_roles_leave_room_for_the_small_ones_of_both`.

**Cost.** None for a role that is alone.
