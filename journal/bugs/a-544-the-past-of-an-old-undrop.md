# A-544: A former owner reads the past of a table that `1cfe6aed` undropped

**Found by** an independent test of undo and rights, by a model.

**How it showed.** After the upgrade, the table was given to another role. Its former owner still read it by `silt.as_of`.

**Cause.** That release recorded no `UNDROP`, so the table still counted as dropped, and as its last owner's.

**Fix.** In a snapshot of that release, a dropped table is not its owner's if a later table that may have its rows is another's. `UNDROP` had this rule already, and the two now share it.
It cannot see such a table that has been dropped again under another name. That gap closes when the first drop expires.

**Test.** `former_owners.a_former_owner_loses_the_past_of_a_table_that_the_release_undropped`.

**Cost.** Another role's clone of such a table hides its past from its owner too.
