# K-23: An upsert that its version voids is counted, and returns the stored row

**How it showed.** With version 5 stored, `INSERT INTO t VALUES (1, 3) RETURNING v` gave 5, and without `RETURNING` it said `INSERT 0 1`.

**What is promised.** The interface promises a true count for `UPDATE`, `DELETE` and `DO NOTHING`, and names none for an upsert. But PostgreSQL does not count a row that it skips (P19).

**Cause.** An upsert is blind: only the delta compares versions. `RETURNING` then read whatever row the key had.

**Fix.** `RETURNING` leaves out a change that its key's version outranks, and so does its count.

The count without `RETURNING` was first given up, because reading rows needs the store. But the key indexes hold every key's version, so a new request to the delta
nodes gives them with no row read. An `INSERT` or a `COPY … FROM STDIN` subtracts the changes that those, or its transaction's own earlier changes, outrank. The answer decides only the count: every
change is still sent, and nothing joins the read set. If no answer comes in two seconds, or the keys do not fit in memory, the write goes on with a notice, and counts every change.

A bulk load counted every row that it read. If its files have fewer rows than that, some key repeats, and its node now reads each tablet's shuffled rows again, in the order of the input. So it has the count
of any other `COPY`, and the same notice if memory or time is short. That costs one more read of all the rows on one node, only with a `version_column` and a repeated key.
A load of 400,000 rows took 2.4 seconds and not 1. More query nodes do not shorten that read.

`RETURNING` was said to be exact, but a whole row stayed blind, so a returned row could be outranked before its commit, and never be written. It now has a read set. If a higher
version has overtaken a returned row, a lone statement starts over, and a block gets `40001`.

**What the first fix left.** Two counts can be too high. Neither can be true unless blind writes fail more often.

- With no replica of the tablet in reach, nobody knows the version. Two clusters that differ only in it look the same to the writer, who must give both the same count or refuse both.
- Inside `BEGIN` the count is told before the commit, and a higher version may commit in between. Only `40001` could take it back. For whole rows the outcome is that of the
  serial order in which the counted write came first. A lone statement has the same race, for a moment. It could ask after its commit, but the delta keeps no outcome for each change, and one entry holds many transactions.
  To know the outcome before it answers, the log would have to decide by versions, which only the delta has.

**Tried.** That read set would close the race for every upsert, and was measured through `RETURNING`. Eight feeds wrote blocks of 500 out of 100,000 keys, with versions up to 200 ms out of order.
In ten seconds 132 blocks committed and 244 got `40001`. Blind, 917 committed and none failed. Lone statements never failed, but only 176 committed. Such feeds are what a `version_column` is for, so they stay blind.

**Tests.** `versions::an_upsert_that_a_higher_version_outranks_is_not_counted`, `an_upsert_that_cannot_learn_its_keys_versions_still_commits`, and the cases of K-23.

**Cost.** A message (protocol version 13). Each batch of a write to a table with a `version_column` takes a round trip to the log and one to the delta, which looks its keys up twice. While the
delta lags or is cut off, a transaction waits up to two seconds for each batch that is answered late, and once for one that is not. That time counts towards `statement_timeout`.
The versions take 48 bytes for each key until the transaction ends, and only while half of `txn.working_bytes` stays free. Other tables pay nothing.
An upsert with `RETURNING` can conflict, and take a table lock.

**Closed.** The count is now defined as the number of changes that the statement sent, and `RETURNING` stays exact. See [what a blind write may promise](../what-blind-writes-promise.md). The counting above, with its message and its memory, is deleted.
