# Y-41: A new copy of a topic stops at a row that it lacks

**Found by** the random test of Debezium, `tests/bugs/kafka/source_debezium_random.py`.

**How it showed.** `RECOPY TABLE` stopped the source: the table lacked a row that PostgreSQL had updated, and the update lacked its large values.
With seed 1 that was 2 runs of 4 at first, and 4 of 18 later.

**Cause.** The topics of three such runs were read. In each, the last record that Connect had sent to a partition before a crash was the delete of a change of key.
The follower saw that the next record was from further back, and dropped that half, as it would come again. It did, but a partition had been added, so it came
in another one, behind later changes. Those were held up for the other half, which was then taken for lost, and written alone.
A source that keeps up has no next record yet, which is why only copies showed it.

The class is wider: the merge sees only each partition's first record, and a change that comes again may lie behind later ones. A simulation of crashes,
retries and moves then spoiled 17 topics of 30, partly by [Y-50](y-50-stray-tombstones.md). An update could also get an older large value, in silence.

**Fix.** [`rewinds.rs`](../../crates/source/src/kafka/rewinds.rs) searches ahead for the places where a partition goes back. Whatever stands before one comes again, so it is
passed until then. That is done when a half has waited, before one is written alone, and before a change that was sent after a later one.
The passed range is committed with the offsets, so that a restart does not count it as written.
A first version let a copy end before those changes had returned, and with seed 23 the random test saw a row go back. A copy now waits for them.

| other option | why not |
|---|---|
| Only keep the half | It mends those three topics, but not a half that the crash has really lost. |
| Write a lone create by the old key in its header | The old key's last large value may be among the buried changes. |
| Write buried changes out of turn | After a restart, nothing would show that they had been written. |

**Test.** The cases of Y-41 in `tests/bugs`. Four of them are exact, and one is the simulation.
The random test then held in 10 runs of 10: three with seed 1, and one each with 23 and with 41 to 46.

**Cost.** After a crash of Connect, up to 200,000 records of each partition are read twice. A half that is truly alone waits 2 s more.
A change that lies over 100,000 records deep may not be found, and then the old behaviour remains.
