# A-723: A compacted topic drops the changes that a crash had lost

**Found by** an independent test of the fix of [Y-55](y-55-moved-key-goes-back.md), by a model. `1cfe6aed` does not have it while it keeps up.

**How it showed.** Connect crashed while a broker was down. After a new partition or a restart of Silt, up to 207 of 400 rows never got their update, with no `error`.

**Cause.** No look-up in a compacted topic was trusted, though Kafka had removed nothing. The marks then decided, and a partition with none was taken for a new one, whose changes are repeats.

**Fix.** A look-up is trusted if every offset that it has read back has a record. A partition with no mark drops nothing that a look-up has not found.

**Cost.** If Kafka has removed records of the repeated stretch, a row can go back for a while in a new partition. A key that moves to an old one just then is still judged by that one's mark, so the manual asks Kafka to keep that stretch whole.

**Tests.** The cases of A-723 in `tests/bugs`.
