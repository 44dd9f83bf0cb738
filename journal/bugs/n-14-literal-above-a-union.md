# N-14: Above a `UNION`, a literal took the first side's type

**Who found it.** The directed review of `d69194e`.

**How it showed.** Over dates and timestamps, `t = '2024-01-01 10:30'` found the row of midnight.

**Cause.** Literals are cast while the plan is built, and a set operation then has only its first side's types.

**Fix.** A `UNION`, `INTERSECT` or `EXCEPT` gets the types of all its sides as soon as it is planned as an item of `FROM`, or as a subquery beside a literal.

**Test.** `common_types.slt`. A query of `random_finds.slt` that was refused is now answered.

**Cost.** None.
