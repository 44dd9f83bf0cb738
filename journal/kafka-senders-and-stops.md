# Senders and stops

[Holding a column](held-columns.md) answers doubts about one column's older rows. This page is about the rest: how the follower knows which rows lack a column, whose rows a `TRUNCATE`
removes, and the records at which it must stop.

The mirror of `89f9c351` forgot which record had written each row. It made up for that with counts of records since a doubt, signs for each column, a look at updates' old rows, a guess at a renamed
column's predecessor, a guess from a topic's name, and four sizes above which a null was suspect. Seventeen known bugs lay at the edges of those guesses.

## What a mark means

| option | verdict |
|---|---|
| A digest of the sender, beside a number for the columns | A new sender needs no entry. But a column that returns in one shard then lacks in all, and a `FILL` would overwrite the others' right values. |
| A number for each list of columns | The same list before a drop and after a return would be one mark. |
| **A number for a sender and the columns that its rows lack** | DDL adds the column to what the marks so far lack, and the next record then needs a new one. Most lack nothing, so the list is short. |

The list is in the catalog, and goes with the commit that first uses a mark. A commit has one such entry however many senders are new in it.

**A copy keeps the history.** The first plan began it anew, and remembered each `FILL` by the record that had raised the hold. But a copy may meet another record first, or Kafka may have
deleted that one, and meanwhile the served table needs its own holds. Keeping it is smaller: the copy's old records are merely *late*, like those of a slow partition. They show no DDL, and get the
marks that fit them, for which the operator's answers already stand.

**Siblings.** PostgreSQL alters all partitions at once, and a quiet one sends nothing. So what one sender shows holds for all of its database. `89f9c351` went by the schema, which is a guess: a
partition may be in another. The price is that tenants in schemas of one database hold a last column while they drop it one by one. When the second partition shows the same DDL, the first one's new rows
must not be doubted again, so each column counts its generations, and each sender the last that it has shown.

## Which names may have moved

The design asked only about a drop just after a column of its type. That missed three kinds of history, each with the records of a plain drop: the neighbor on the other side, a chain of renames, and two swaps in
one migration. A rule for neighbors, with a walk along chains, still missed the last. The rule now has no cases. A name is in doubt if the new columns can be matched to the old ones, in order and by type, with that name
on another column. One greedy match from each end gives the range of each.

MySQL can reorder columns, so a move alone was taken as harmless. But `MODIFY a AFTER b` and a trade of the two names give the same records if the types agree, and so those are held.

**DDL that only a late record shows.** By then, rows from after it have the same mark as older ones. A warning in the hold's error came first, but a true `FILL` would still have overwritten their values.
So it is refused there, and for a column that was in doubt at an upgrade.

## Stops

Each question is found again from the records. So a crash, a `PAUSE` or any other statement can at worst have it asked twice, and only the answer is stored.

| at | what was tried, or thought | what was built |
|---|---|---|
| A later snapshot | Removing the sender's rows in place shows a part of the table for hours. A copy that starts at the snapshot's offsets loses other connectors' rows. | The copy reads the whole topic, and leaves out what that connector sent before. It is shown after the snapshot's last row. |
| | The design had two answers. With only those, a filtered snapshot could mend nothing. | A third merges its rows. |
| A change after a blocking snapshot | One commit of up to 16 MB, with ten seconds of patience, only made the going back rarer. | A served table stops before it. A copy takes it, and is shown once a later change has come. |
| A null for an array | The limit of 24 bytes is PostgreSQL's, where an array's header alone has that many. | Any array with an item is doubted. Since that would stop at every true null of a `text[]`, one answer covers the column for good. |
| A `TRUNCATE` | Its position used to undo every earlier change of its log, also those of other senders. | It undoes only its own sender's. Their rows are deleted in commits of several megabytes, so a large partition empties like a `DELETE`. |
| A log that goes back | The stop itself noted the restore, so `SKIP` could not undo that. | The answer notes it. |

## When a replay is over

A random case with a real Debezium [once failed](flaky-tests.md#four-failures-after-many-changes-met): a shard that had just been copied from a blocking snapshot stopped to ask about its replay. That run's topic was not kept.
Reading the follower gave four orders that cause this stop, and `topic_replays.py` forces each. An open transaction of Kafka's holds one partition back for as long as a case likes.

| order | why it stopped | now |
|---|---|---|
| One partition's later change overtakes another's replay. A producer sends one batch of each partition at a time, and the case's large rows fill a batch in twos. | Any later change ended the wait. | Each partition needs its own. |
| The replay is in the topic but not yet taken, because the follower has been slow, or has begun again. | The ten seconds ran on the follower's clock, and were forgotten at each new round. The release of a held column begins one. | They count only for a partition that was then found empty, and a new round waits again. |
| A change with an early time is logged after a later one. | Only its time was looked at. | It was committed after a change that the snapshot cannot have had, so it is no replay. |
| A partition gets nothing for ten seconds, and then its replay. | | **It still stops.** |

No reader can mend the last. Up to that record, the topic is the same as that of a table in which this partition's rows have not changed, and that table's copy must be shown at some time.
A reader that has shown the snapshot's row can then only let it go back, or stop.

| option | verdict |
|---|---|
| The random case answers the question whenever it comes | A review by a model rejected it. It would have hidden the first three orders. |
| The case waits for a later change before it asks for the copy | It would no longer test a copy that races its replay. |
| The source copies again by itself | The new copy could also end within a partition's replay, and would then show an older row than the table had served. |
| **Wait for each partition, and let the case allow the stop only if it has seen the topic be that late** | A second reader notes when each record arrives. If the stop is allowed, the case applies the remedy, and the shard must then equal the database. |

A second model found the allowance wider than the silence itself: its ten seconds also run while the case waits for the snapshot's end. The forced cases allow nothing.

The price is that a copy of a fresh snapshot is shown up to ten seconds later if a partition is idle, also after `STILL`. A later change that is over a minute old still ends the wait at once.

The first three cases fail without the change. With Connect frozen for 22 s after two of four real snapshots, the shard asked after one of those, and was right after the remedy. The other two replays took 1.7 and 2.5 s.

### A `TRUNCATE` beside the snapshot

The case's writers also truncate the table. We thought that the case was mended, and then ran twelve snapshots in a row with each of three seeds. All three runs failed.

| order | what happened | now |
|---|---|---|
| The table is empty when it is read. This was found by reading. | No source asks, and the case would wait for that. | The case asks for the snapshot again. |
| A `TRUNCATE` is the last record before the snapshot, in two runs. | The mirror has no rows, so it rightly takes the snapshot unasked, and stops before the replay. The case expected the other question. | The case allows that only if the topic shows the `TRUNCATE`. It applies the remedy, and both mirrors must be equal. |
| A replayed update sorts before the snapshot, in a partition that has none of its rows, in one run. | **A false stop.** The copy had not met the snapshot, so it took the update for an ordinary one, whose row was missing. | The operator's answer has the snapshot's first row, so the copy knows a replay from the start. |

Those runs' topics were not kept either. A forced case gives the last one's error, and fails without the change. With a `TRUNCATE` aimed at each of 32 real snapshots, two were taken unasked, and every mirror ended equal.

## What it costs

Most records have the columns of their sender's last one, and get its mark from a small map. Each build copied the same 300,000 made-up changes of seven columns, with skewed keys, from three partitions.
The two ran in turn, optimised with assertions on, and the sums were right each time. **The machine's load average was over 250,** so only the query nodes' CPU is given, in µs a record.

| records | `89f9c351` | with marks |
|---|---|---|
| with schemas | 13.7, 14.9, 13.3 | 13.5, 12.5, 15.5 |
| without | 12.5, 11.7, 12.4 | 11.1, 12.6, 12.4 |
| updates leave out a large value | 20.1, 19.2, 22.0 | 19.7, 20.9, 23.0 |

The difference is within the noise. The second build had other changes too. Topics with many senders or a held column were not timed.

The estimate was 1,200 lines deleted and 450 added. The follower lost about 2,000 and gained about 2,750: senders, late records and the answers were all larger than thought.

## What stayed

A column that becomes `TEXT` was to be held in place. That needs an `ALTER` which keeps a column's position and views, and its old values under another name, or else `FILL` has nothing to convert.
It was not built. The table is still copied again, or stops if its topic lacks rows, and the copy holds the column.

An update that leaves out the large value of a held column reads its row's mark first, one at a time. Deciding that in the batch would need a mark ready for each subset of the held columns.

A first snapshot that starts over before its end still empties the table unasked, if its first row was among the earlier try's first thousand.
