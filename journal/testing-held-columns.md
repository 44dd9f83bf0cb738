# Testing held columns

The cases of Kafka sources were written for a source that guessed, and warned when it doubted its guess. Many accepted "right, or has an `error`". Once columns were held and sources asked, those cases had to change, and none was to become weaker.
A model that wrote none of the Rust changed them, from the design alone, before there was a binary.

## How a case was changed

| option | verdict |
|---|---|
| Give every source `new_columns = 'as_told'` | Least work, but the default would go untested. Only the shop and the random writes use it. |
| Accept "right, held or stopped" everywhere | A source that held everything would pass. |
| **Await the hold or the stop, give the true answer, and compare the rows** | Most cases that awaited a warning had never checked the rows afterwards. |

A case whose subject is something else answers by itself, but only with words that are true of its history. So it does not notice a needless question. The random histories do.

Records without schemas used to leave out null columns, which `JsonConverter` never does. That now reads as a drop, so they have every column.

## The bugs that were open

| bugs | now |
|---|---|
| I-1, A-258, A-525, Y-56 | The column is held, and right after `FILL` or a backfill. |
| A-826, A-864, A-865 | It is released when its last lacking row goes, and only then. |
| Y-62 | It is held, or the source asks at the drop. |
| Y-53, A-522, A-827 | The source asks at the snapshot, and at a change that may be older. |
| A-720 | It asks at the null. |
| A-860, A-947, A-948 | A `TRUNCATE` removes its sender's rows, and asks about those from before marks. |
| A-820, Y-81 | It still stops, and `NO_LOSS` or `SKIP` gives the right rows. These two cases had asserted that it does not stop, which no reader can promise without missing restores. |
| A-863, A-866 | A held column keeps its values by `FILL`. A text stops the source, and a copy mends it. |
| Y-54, A-862 | They are limits, each with a pair of twins. So is DDL that changes no name. |

Two cases asserted what twins prove impossible, and are gone:

| case | its twins |
|---|---|
| `a_restore_is_noticed_though_the_log_has_passed_its_old_end` | `a_restore_whose_log_has_passed_its_old_end_leaves_no_trace_control` |
| `a_column_that_returns_in_the_first_record_of_an_expired_topic_is_doubted` | `a_return_after_the_records_of_its_drop_have_expired_leaves_no_trace_control` |

## Random histories

[`topic_histories.py`](../tests/bugs/kafka/topic_histories.py) has the rule. On `89f9c351`, seed 1 fails at its third step for PostgreSQL, where a column shows its dropped neighbor's values, and at its second for MariaDB, where a renamed column is null.

Seed 1 of each of the three kinds runs in CI, with 25 steps. Ten seeds of PostgreSQL, five of MariaDB and seven of partitions were run as the design was built, each on the build of that time. A run took 90 to 200 s on a busy machine.

One thing was Debezium's own: its task fails after one `ALTER TABLE` of MariaDB in which two columns trade names. So the step uses three statements.

A column once stayed held after a whole incremental snapshot of a partitioned table. The first guess was that Debezium reads an idle partition with its old columns, and a probe disproved it. The records showed that it had left out one partition's second chunk, and just those two rows lacked the column. So the hold was right. One large chunk did not help: Debezium then left out a whole partition. Nor did a change in each partition alone. Debezium's cause was not found, so the test now reads the topic, and asks again until every row has been sent.

Twice the test's own operator was wrong. It filled a column with what had been true before a later migration moved its name. And it did not allow the hold of a column that another had passed, though the two may have traded names.

## What the attack found

All were found before the design reached main, and each has a case.

| fault | found by |
|---|---|
| A later hold replaced a column's earlier `FILL`, so a copy served nulls. | an old case, Y-65 |
| The rows of a skipped snapshot showed no DDL. | reading |
| A drop that arrived after its column's return passed for a plain one. | reading |
| `timestamp` to `timestamp(0)` rounds the rows, and was not held. | reading |
| An old `FILL` answered for a large value that a replay had lost. | reading |
| `FILL` was refused after a rename that was a table's first change. | old cases, A-252 |
| A copy from a busy blocking snapshot stopped at the replayed update of a row that had gone. | the random writes |
| A copy kept an old large value that compaction had replaced meanwhile. `89f9c351` has this too. | an old case, A-251, whose pause beat the end of the copy on a busy machine |
| A late `TRUNCATE` of one partition made the source copy for ever. | random histories |
| An update that left out a value stopped the source, in the commit that held its column again. | random histories |
| A new column that became a text while it was held stopped the source. | random histories |

One old assertion was given up. A last column that one table of a shared topic drops, and one of another schema still has, is now held: a partition may be in any schema.

## The cases that have new names

Their controls follow them.

| module | was | is |
|---|---|---|
| `source_kafka_order` | `older_rows_get_what_the_records_tell_and_the_rest_is_reported` | `older_rows_get_what_they_are_filled_with_and_the_rest_is_held` |
| `source_kafka_unsent` | `a_column_that_debezium_begins_to_send_is_told_of_until_a_snapshot` | `a_column_that_debezium_begins_to_send_is_held_until_a_snapshot` |
| `source_kafka_unsent` | `a_column_that_is_dropped_and_added_again_is_told_of_until_a_snapshot` | `a_column_that_is_dropped_and_added_again_is_held_until_a_snapshot` |
| `source_kafka_unsent` | `a_last_column_that_gets_a_new_name_and_a_new_default_is_told_of_until_a_snapshot` | `a_last_column_that_gets_a_new_name_and_a_new_default_is_held_until_a_snapshot` |
| `source_kafka_unsent` | `an_old_row_that_belies_a_default_is_told_of_until_a_snapshot` | `a_new_serial_is_held_until_a_snapshot` |
| `source_kafka_unsent` | `an_old_row_of_mariadb_that_belies_a_default_is_told_of` | `a_column_of_mariadb_whose_default_has_changed_is_held_until_it_is_filled` |
| `source_kafka_unsent` | `rows_that_a_repeated_snapshot_lacks_are_told_of` | `rows_that_a_repeated_snapshot_lacks_go_at_a_copy` |
| `topic_alarms` | `a_column_that_is_renamed_as_the_one_before_is_dropped_is_right_or_told_of` | `a_column_that_is_renamed_as_the_one_before_is_dropped_is_held` |
| `topic_alarms` | `a_column_that_takes_the_name_of_a_dropped_one_is_right_or_told_of` | `a_column_that_takes_the_name_of_a_dropped_one_is_held` |
| `topic_alarms` | `a_column_that_takes_the_name_of_its_dropped_neighbor_is_right_or_told_of` | `a_column_that_takes_the_name_of_its_dropped_neighbor_is_asked_about` |
| `topic_alarms` | `a_last_column_that_is_renamed_as_one_of_another_type_is_dropped_is_right_or_told_of` | `a_last_column_that_is_renamed_as_one_of_another_type_is_dropped_is_held` |
| `topic_alarms` | `the_rename_of_a_column_that_has_once_returned_is_right_or_told_of` | `the_rename_of_a_column_that_has_once_returned_is_held` |
| `topic_alarms` | `a_change_that_a_rename_overtakes_is_right_or_told_of` | `a_change_that_a_rename_overtakes_gets_what_its_column_was_filled_with` |
| `topic_alarms` | `a_rename_does_not_end_the_warning_about_a_column` | `a_second_rename_does_not_release_a_column` |
| `topic_alarms` | `a_large_value_that_a_rename_has_left_behind_is_told_of_until_a_snapshot` | `a_large_value_that_a_rename_has_left_behind_is_held_until_a_snapshot` |
| `topic_alarms` | `a_proved_rename_does_not_end_the_warning_about_a_column` | `a_rename_amid_others_does_not_release_a_column` |
| `topic_alarms` | `a_blocking_snapshot_amid_deletes_raises_no_alarm` | `a_blocking_snapshot_amid_deletes_can_be_skipped` |
| `topic_alarms` | `a_column_that_returns_to_a_partitioned_table_is_told_of` | `a_column_that_returns_to_a_partitioned_table_is_held` |
| `topic_alarms` | `a_column_that_one_partition_loses_and_another_regains_is_told_of` | `a_column_that_one_partition_loses_and_another_regains_is_held` |
| `topic_alarms` | `a_column_that_returns_in_a_new_partition_is_told_of` | `a_column_that_returns_in_a_new_partition_is_held` |
| `topic_alarms` | `a_column_of_mariadb_that_takes_the_name_of_a_dropped_one_is_told_of` | `a_column_of_mariadb_that_takes_the_name_of_a_dropped_one_is_held` |
| `topic_alarms` | `an_old_row_shows_that_a_column_has_taken_its_neighbors_name` | `a_column_of_mariadb_that_takes_its_neighbors_name_is_asked_about` |
| `topic_alarms` | `a_column_of_mariadb_that_takes_the_name_of_a_dropped_one_is_held` | `a_column_of_mariadb_that_takes_the_name_of_a_dropped_one_is_asked_about` |
| `topic_lateness` | `a_warning_outlasts_the_record_that_raised_it` | `a_hold_outlasts_the_record_that_caused_it` |
| `topic_lateness` | `a_late_change_of_mysql_that_a_truncate_waited_for_is_dropped` | `a_late_change_of_mysql_that_a_truncate_waited_for_can_be_skipped` |
| `topic_mends` | `an_update_that_lacks_a_doubted_value_does_not_end_the_warning` | `an_update_that_lacks_a_held_value_does_not_release_it` |
| `topic_mends` | `a_whole_snapshot_of_one_shard_raises_no_alarm` | `a_whole_snapshot_of_one_shard_can_be_merged` |
| `topic_mends` | `a_column_that_returns_in_a_snapshot_of_some_rows_is_told_of` | `a_column_that_returns_in_a_snapshot_of_some_rows_is_held` |
| `topic_mends` | `a_column_that_returns_between_two_snapshots_of_some_rows_is_told_of` | `a_column_that_returns_between_two_snapshots_of_some_rows_is_held` |
| `topic_mends` | `a_column_that_goes_and_returns_in_snapshots_of_some_rows_is_told_of` | `a_column_that_goes_and_returns_in_snapshots_of_some_rows_is_held` |
| `topic_restores` | `connectors_of_one_name_stop_no_source_before_they_have_taken_turns` | `connectors_of_one_name_go_on_after_an_answer_before_they_have_taken_turns` |
| `topic_snapshots` | `only_their_own_deletes_account_for_the_rows_that_a_snapshot_lacks` | `a_copy_from_a_snapshot_has_only_its_rows_and_the_later_changes` |
| `topic_snapshots` | `only_their_own_deletes_account_for_the_rows_that_a_large_snapshot_lacks` | `a_copy_from_a_large_snapshot_has_only_its_rows_and_the_later_changes` |
| `topic_snapshots` | `a_blocking_snapshot_of_some_rows_does_not_end_a_warning` | `a_blocking_snapshot_of_some_rows_does_not_release_a_column` |
| `topic_snapshots` | `an_incremental_snapshot_of_some_rows_does_not_end_a_warning` | `an_incremental_snapshot_of_some_rows_does_not_release_a_column` |
| `topic_snapshots` | `rows_of_mariadb_that_go_before_a_repeated_snapshot_are_told_of` | `rows_of_mariadb_that_go_before_a_repeated_snapshot_go_at_a_copy` |
| `topic_snapshots` | `rows_that_go_before_a_snapshot_at_every_start_are_right_or_told_of_control` | `rows_that_go_before_a_snapshot_at_every_start_go_at_a_copy` |
| `topic_snapshots` | `rows_that_trade_keys_during_a_snapshot_are_right_or_told_of` | `rows_that_trade_keys_during_a_skipped_snapshot_are_right` |
| `topic_snapshots` | `a_moved_row_whose_key_is_used_again_before_a_snapshot_is_right_or_told_of` | `a_moved_row_whose_key_is_used_again_before_a_skipped_snapshot_is_right` |
| `topic_snapshots` | `a_key_that_moves_while_a_snapshot_stalls_is_told_of` | `a_key_that_moves_while_a_snapshot_stalls_is_asked_about` |
| `topic_snapshots` | `a_key_that_moves_while_a_snapshot_reads_another_table_is_not_doubted` | `a_key_that_moves_while_a_snapshot_reads_another_table_keeps_its_value` |
| `topic_snapshots` | `a_large_incremental_snapshot_ends_a_warning_though_connect_was_down` | `a_large_incremental_snapshot_releases_a_column_though_connect_was_down` |
| `topic_snapshots` | `a_large_incremental_snapshot_ends_a_warning_though_it_was_paused` | `a_large_incremental_snapshot_releases_a_column_though_it_was_paused` |
| `topic_snapshots` | `very_many_changes_and_a_snapshot_of_some_rows_do_not_end_a_warning` | `very_many_changes_and_a_snapshot_of_some_rows_do_not_release_a_column` |
| `topic_snapshots` | `a_key_that_changes_just_before_a_blocking_snapshot_does_not_stop_the_source` | `a_key_that_changes_just_before_a_blocking_snapshot_is_not_taken_for_a_deferrable_one` |
| `topic_values` | `a_column_that_is_renamed_and_retyped_is_right_or_told_of` | `a_column_that_is_renamed_and_retyped_is_held` |
| `upgraded_warnings` | `an_upgraded_mirror_tells_of_rows_that_a_repeated_snapshot_lacks` | `an_upgraded_mirror_stops_at_a_repeated_snapshot` |
| `upgraded_warnings` | `an_upgraded_mirror_tells_of_rows_that_the_snapshot_of_a_new_run_lacks` | `an_upgraded_mirror_stops_at_the_snapshot_of_a_new_run` |
| `upgraded_warnings` | `only_a_whole_snapshot_ends_an_upgraded_mirrors_warning` | `only_a_whole_snapshot_releases_an_upgraded_mirrors_column` |
| `upgraded_warnings` | `a_column_that_was_dropped_before_the_upgrade_is_doubted_when_it_returns` | `a_column_that_was_dropped_before_the_upgrade_is_held_when_it_returns` |
| `upgraded_warnings` | `a_column_that_returns_is_doubted_though_the_topic_was_empty_at_the_upgrade` | `a_column_that_returns_is_held_though_the_topic_was_empty_at_the_upgrade` |
| `upgraded_gaps` | `an_upgraded_mirror_whose_topic_has_expired_tells_of_rows_that_a_snapshot_lacks` | `an_upgraded_mirror_whose_topic_has_expired_stops_at_a_snapshot` |
| `upgraded_gaps` | `a_column_from_before_the_upgrade_that_returns_in_a_filtered_snapshot_is_doubted` | `a_column_from_before_the_upgrade_that_returns_in_a_filtered_snapshot_is_held` |
| `upgraded_gaps` | `shards_that_are_altered_one_before_the_upgrade_and_one_after_bring_no_warning` | `shards_that_are_altered_one_before_the_upgrade_and_one_after_keep_their_values` |
| `upgraded_gaps` | `a_whole_snapshot_ends_a_warning_though_kafka_deletes_its_first_rows_once_read` | `a_whole_snapshot_releases_a_column_though_kafka_deletes_its_first_rows_once_read` |
| `upgraded_gaps` | `an_incremental_snapshot_ends_a_warning_though_kafka_deletes_its_first_rows_once_read` | `an_incremental_snapshot_releases_a_column_though_kafka_deletes_its_first_rows_once_read` |
| `upgraded_topics` | `a_snapshot_of_one_row_does_not_end_the_warning_of_an_upgraded_mirror` | `a_snapshot_of_one_row_does_not_release_the_column_of_an_upgraded_mirror` |
