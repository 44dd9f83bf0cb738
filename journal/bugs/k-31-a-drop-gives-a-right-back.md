# K-31: A drop gives an old snapshot a right back

**How it showed.** A role lost a table because that moved to another schema, or because a view of `silt`'s was given to another owner. Once the table was dropped too, the role's open `REPEATABLE READ` transaction could read it again.

**Cause.** The fix of [A-20](a-20-snapshot-lost-to-a-swap.md) counted neither as a revocation. The second looked like the creation of a view, since a relation of `silt`'s with no grants has no list of privileges.

**Fix.** Both count. A change of owner first puts the list that the relation has had in effect.

**Test.** `lesser.a_drop_gives_an_old_snapshot_back_no_right`.

**Cost.** A move between schemas and a change of owner now lead to A-23, as a `REVOKE` does.
