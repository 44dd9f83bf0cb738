# A-202: A stranger's table of the same name opens a dropped table's past

**How it showed.** In [the audit](../audit-rounds.md), a role that had been allowed to read a table was rightly refused its past once it was dropped. The role then made a table of that
name itself, and `silt.as_of` and `CLONE` showed it the old rows, with a column that had been dropped to hide it.

**Cause.** A table that takes a dropped one's name decides who may still read it, because tools such as dbt replace tables in that way. Nothing asked who had made it.

**Fix.** It decides only if its owner has the rights of the old table's owner.

**Test.** `a_table_of_the_same_name_opens_a_dropped_ones_past_only_if_its_owner_made_it`.
