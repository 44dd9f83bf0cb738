# What the tests of `23853d40` and its fixes ran, and the leads that they left

Each tester was a model that had written none of the code. They shared one machine, at a load of 80 to 250, so no deadline was checked. Their finds have [pages](bugs/README.md) under the ids below.

| part | ids | what held | not tried |
|---|---|---|---|
| The core | TC | 12,599 transactions and 39,544 reads through 63 rounds of faults, replayed in DuckDB. The checker caught a planted lost row. | Loss of power, slow or full disks, skewed clocks, scaling, and the requests behind CO-1 to CO-7 |
| Clients | TU | [Its page](promises-since-the-release.md) | Shards, MySQL, a real Debezium, PgBouncer and dumps |
| The operator's tools | TO | 14,000 answers through 39 faults, with three upgrades of `89f9c351` under load | Wrong clocks, the upgrade of MySQL and Kafka sources, and over 1,300 files |
| The log's fixes | AL | 1,200 interrupted statements; 213 numbered transactions with racing resends | A large download on a slow link during kills |
| The fixes of undo | AU | 371 undos beside 291 checks and 50 backups | The limit of 4,096 copies, and a slow folder |
| The delta's fixes | AD | Versioned tables across splits, restores, 38 kills and two upgrades | Cuts, bulk loads and scaling |
| The fixes of writes | AW | 2,900 statements compared with PostgreSQL; 898 of 900 forced races | Cuts, splits and moves |
| The fixes of sources and spills | AH | Two loads of mirrors under faults | Cuts. CN-1, CN-5 and CI-2 were only read. |
| Later fixes | AR, AX | 200 races, and 27 series of drops through restores in place | AL-1, AL-7, TO-3, KN-5, AU-1, AU-3, AU-4 and AU-6 were only read. |

Nobody has attacked the fixes of AH-1 to AH-7, AX-1 to AX-3, AD-6, AU-8, AR-4 and CI-10.

## Leads that could be a loss or a wrong answer

None of these has been reproduced.

- One forced race of `READ COMMITTED` blocks of upserts matched no run of PostgreSQL, and was not worked through. Another such mismatch is by design, since an upsert of every column is blind.
- Once the log's entries are gone, a lone `UPDATE` or `DELETE` with no subquery may take a row that was deleted and inserted again.
- A dropped table that is displaced while the checkpoint which saves it is still running may be listed by that checkpoint, and not spared.
- With a mark of data version 17, a restore in place revives a snapshot whose manifest is there and whose files are deleted.
- The link between two marks is not checked if either record is damaged, gone, or a takeover's.
- A Kafka record that has been overtaken may change columns with no check of policies.
- A revoked entitlement returned in the past, once, after its table was dropped and made again with no policies.
- A backup from the second in which expiry is switched on may be restored with no hold.
- The inner commits of a `FILL`, a numbered `VACUUM FULL`, `DISCARD TEMP` and exports are not marked as in flight.

## Other leads

- A minute's stall now interrupts a copy, so one that cannot go on (G-61) may never end if its own rows fill the delta.
- MySQL's fallback lock has a lease of 2 s, and its query took 0.6 s for 3,000 tables. A larger or slower server may always miss it.
- A lone write with a durable pin now waits for dead replicas, and may hold up other writers meanwhile.
- A pin that is loaded again has all its markers in memory.
- An append may now get `40001` behind a healthy job of over five minutes, and an idle one in a block stops its table's compactions.
- Two transactions of over 2,048 copies each may refuse each other for ever.
- Skipped keys count towards `txn.max_transaction_bytes`, so a `DO NOTHING` that just fitted may get `54000`.
