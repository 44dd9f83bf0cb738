# Tests that fail now and then

One such test refuses all the work beside it. Each of these was run many times at once on four cores, until its assertion could be read.

| test | failed | cause | then |
|---|---|---|---|
| `stores::a_node_with_the_wrong_store_stops_and_writes_nothing` | 7 of 192 | The system: [R-3](bugs/r-3-a-wrong-folder-is-swept.md) and [R-4](bugs/r-4-a-port-outlasts-its-node.md). | 0 of 192 |
| `hangs::idle_cursors_give_up_the_budget_that_another_query_keeps_asking_for` | 8 of 25 | The test. It expected the first cursor to be ended, but any may go first, and one is enough. | 0 of 24 |
| `log_disks::a_log_node_with_a_full_disk_acknowledges_nothing_and_comes_back_once_it_has_room` | once, and then 0 of 60 | Not known. Its message was not kept. | |
| The two cases of I-5 that stop Kafka Connect | 3 of 32 | Connect. At `SIGTERM` its own hook waited for ever on its web server, whose hook had failed. The case now removes the connector, and kills the process. | 0 of 32 |

The second now shows that the large query is refused first, and that some cursor was ended for its sake. A reviewer, a model, found our first replacement weaker, since any `53000` passed it. So it checks the message.

Two whole runs of the cluster tests at a load of 200 to 330 on 32 cores had one more failure each. Their causes have not been found:

- `scans::many_scans_of_the_delta_fetch_it_once` fetched 1.24 times the bytes, where 1.2 are allowed.
- `warming::a_share_larger_than_the_cache_is_loaded_once_and_hottest_first` had two misses of the cache.

## Checks that were made stricter

| id | now |
|---|---|
| C-39 | Fifty seeds of the simulation keep history for a day, and so does `netfaults.py --default-history`. Most cluster tests of faults run a second time with both histories. Those that count all tablets, files, jobs or requests cannot. |
| C-40 | Only a copy of a snapshot may be told that it has expired, and an expired snapshot excuses only that and absent objects. |
| C-41 | The audit's ending empties the history of queries before it drops the other tables, and bounds the number of revocations. |
| C-42 | The random pipelines set keys that do not fit again. PostgreSQL accepts one for no row only under a generic plan, so it is told to make none. |
| C-43 | The read that races a write is a test again. |
| C-44 | From data version 16, every client of the audit starts before the upgrade, and no wrong count is excused. Such a run from `1cfe6aed` passed. That from `0ea95f3a` was not repeated. |
| C-45 | The large update also runs with the default history of keys. |
| C-46 | Those fifty seeds lock whole tables, with every kind of client. |
| C-47 | The audit no longer excuses `XX001` while endpoints lead to different stores. That found [A-440](bugs/a-440-a-shuffle-in-a-copy.md). |

The runner of the bugs' cases no longer tries again after an error or a hang. Its first whole run without that showed Connect's deadlock.
