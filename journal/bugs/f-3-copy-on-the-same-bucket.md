# F-3: A copy of a cluster deletes the original's objects

**Who found it.** The directed review of `d69194e`.

**How it showed.** A copy of a cluster's folders, started against the same bucket, collected the original's manifest. A log that had gone back in time did the same
to its own later files, which is the bucket's side of L-4 and A-3.

**The cause.** Both logs have one epoch, and nothing in the bucket said which of them it belonged to.

**The fix.** The leader commits numbered marks with random tokens, and puts each under `line/` if its number is free. It makes one every two seconds if the log has changed, and before it deletes anything.
A log that finds a mark which it never made stops, and so does any node that starts. That is fencing, and needs no clock. Who wins is decided by a lease: the leader renews its mark,
and log nodes that have all just started watch for renewals for eight seconds before they fold, checkpoint or collect. On an upgrade there is no mark yet, so the first leader looks for
objects of jobs and checkpoints that its log never reached.

Checkpoints alone would not do as marks. Job ids are used again after a fork, so a job that one log has aborted since its last checkpoint may be one that the other has swapped in.

**The tests.** `line::a_log_that_has_been_forked_collects_nothing`, `line::only_a_restart_of_every_log_node_waits_for_the_lease`,
`stores::a_log_that_has_gone_back_stops_and_its_latest_disks_still_work` and `stores::removing_the_line_consents_to_a_log_that_has_gone_back`.

The marks' entries broke `slow_links::a_hopeless_replica_rebuilds_at_once_when_it_is_the_last`. Its link of half the floor measures as 15.3 to 16 kB/s against a floor of 15, because the log is compressed, so the node was
given up by chance: after 48 s without marks, and 78 s with them. The test now has a link of a fifth of the floor, as its sibling does, and also checks that the node is resting before the other is killed.

Three tests in `elastic.rs` and one in `lookups.rs` count the store's requests, and now run with the renewals an hour apart. Two allow for the requests with which a node checks its store.
An idle cluster that sends nothing at all cannot be told from one that has stopped, so there is no fix that keeps it silent.

**The cost.** An idle cluster sends four small requests every two seconds, which is about $14 a month on S3. After a restart of all log nodes, `CHECKPOINT` waits eight seconds.
Going on with an old log, or an old copy of the bucket, now needs the operator to delete `line/`. The catalog has a new field.

**What is left.** A copy accepts writes for the few seconds until it has seen the renewals, or for as long as it cannot reach the store, and those are only on its own disks. A copy that starts while the original is down, or
is cut off from the store for eight seconds, wins the bucket, and it is the original that stops. A log that has lost less than its last two seconds is not seen by the bucket.
