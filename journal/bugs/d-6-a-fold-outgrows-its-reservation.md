# D-6: A fold needs many times the memory that it reserved

**Who found it.** The directed review of `d69194e`.

**How it showed.** A fold of arrays of null items, or of a table that had gained 1,500 columns, killed each delta node that tried it.

**Cause.** A whole block of arrays was turned into Arrow at once, at some fifty bytes an item. Each input block got a whole
vector for each column that it lacked.

**Fix.** Arrays are encoded 256 kB at a time. A column that an input lacks is one value. A job reserves memory for the
encoder of each column, so fewer jobs of a wide table run at once.

**Tests.** `entry_cost::a_fold_of_rows_that_are_far_larger_in_arrow_stays_within_the_limit` and
`a_job_of_a_wide_table_reserves_memory_however_few_its_rows`.

**Cost.** None that was measured. [F-21](f-21-arrays-are-read-back-whole.md) deals with reading them back.
