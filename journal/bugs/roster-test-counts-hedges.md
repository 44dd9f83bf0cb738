# A test of replica groups counts hedges as workers

**How it showed.** On a very busy machine, `rosters::a_wave_of_nodes_forms_groups_that_share_one_coordinators_queries` failed with "a query ran in more than one group".

**Cause.** It counts the scans in `EXPLAIN ANALYZE`. A hedge divides a slow worker's scan among the others, so three workers showed four scans, as they do with `silt.hedge = always`.
The failing plan itself was not kept.

**Fix.** That one query runs with `silt.hedge = never`. The rest of the test still hedges.

**Cost.** None.
