# Q-1, S-5: A former key of a group is still taken to be unique

**Who found it.** The directed review of `d69194e`.

**How it showed.** Above a grouped subquery that had been joined or unnested, groups were merged, `DISTINCT` returned duplicates, and sort keys were
dropped. A left join to such a subquery lost rows, and a window that was ordered by the key left out its peers.

**The cause.** DataFusion derives functional dependencies from `GROUP BY` and `row_number()`, and keeps them where they no longer hold. Four optimiser
rules read them. So does its SQL planner, which adds the dependent columns to a `GROUP BY`, and turns a default frame of `RANGE` into one of `ROWS`.

**The fix.** Silt has proved no dependency, so DataFusion sees none. They are cleared from each item of a `FROM` clause as it is planned, and from
every node before each rule that reads them. `eliminate_join` is off. Clearing them only for the optimiser would have made a new bug: one of its rules
used to take out again the columns that the planner had added.

**The test.** `dependencies.slt`.

**The cost.** A join to a grouped subquery whose columns are not read is now run. A group or a sort keeps all its keys. A query may no longer select a
grouped subquery's other columns while it groups by that subquery's key alone, which PostgreSQL refuses too.
