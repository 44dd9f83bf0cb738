# Y-68: The first transaction after a restore loses all but its first change

**Found by** a model, by reading, after the random test of Debezium had once stopped at a missing row instead of at its restore.

**How it showed.** Debezium began anew on a server with lower positions. The source stopped at the second transaction, as it should, but after `RESUME` it lacked changes of the first.

**Cause.** That transaction's position may be too low, so it stops no source, and only its time marks it as new. But once its first change was taken, the others had no later time, and passed for repeats.

**Fix.** They are new if they lie behind an older change, unless their key already has one of that transaction. Then their own order decides.

**Cost.** None that is known. The random test's records were not kept, so it is not proved that this was what it met.

**Test.** The case of Y-68 in `tests/bugs`.
