# F-35, F-42: After two delta nodes restart under a flood, a `CHECKPOINT` waits for minutes

**How it showed.** In an independent audit (seed 27015), writes were refused for 100 s and a `CHECKPOINT` had no answer in 180 s. That seed with only kills for faults reached such a
state again: three of four delta nodes were 7,000 entries behind and held 5 to 6 GB each, of which up to 709 MB could not spill, against a budget of 248 MiB. The scheduler had made 21 rounds in 170 s.

**Cause.** There were four.

1. (F-42) The budgets of delta nodes that were not serving bound writers only if *no* node was serving. With more than two nodes, nothing held back the writers of a tablet whose
   replicas were both starting. They could commit more than those replicas' memory.
2. The scheduler asked for all statistics under one timeout, which doubled, and dropped every answer if one was late. So a tablet that lagged stopped all folds.
3. A failed job went to the least busy runner, which was the slow one again, with twice the timeout.
4. With no runner up, a `CHECKPOINT` had nothing to report, and waited for half an hour.

**Fix.** A node's budgets also bind while it holds a tablet with no serving replica. Each set of replicas is asked apart, and a late answer is used by a later round. A runner on which
a tablet's jobs have failed is its last choice. A `CHECKPOINT` that is blocked names the table, and the replicas or the runner that it lacks.

**Test.** In `tests/simulation/sick_nodes.rs`: `the_budget_holds_for_a_tablet_whose_replicas_are_away_while_other_nodes_serve`,
`tablets_whose_replicas_lag_keep_no_others_from_folding_and_a_checkpoint_names_them` and `a_checkpoint_with_no_node_to_fold_says_so`.
The seed was run again with the same kills, but with budgets of 200 MB and an unoptimized build. It recovered in 5 s, and was stopped before its last checks.

**Cost.** While both replicas of any tablet are away, the writes to all tables count against their budgets, as they always did with two delta nodes. A `CHECKPOINT` that is folding
still waits for as long as that takes, up to half an hour.
