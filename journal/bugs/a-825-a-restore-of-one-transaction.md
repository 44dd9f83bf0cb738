# A-825: A restore that undoes only the last transaction is missed

**Found by** an independent test of the fixes of Kafka sources, by a model.

**How it showed.** A mistaken update of 3,000 rows was undone by a restore. 2,980 rows kept its value, with no `error`, though the log stayed below its old end.

**Cause.** Changes were compared by the commits before them, and that of the undone transaction had survived.

**Fix.** The source also stops at a later change whose previous commit lies between that of an older change and that one's own LSN. An equal commit is allowed, since a restart of Connect can leave it so.

**Cost.** That LSN is stored only in its partition's mark. If Debezium's first transaction replaces every such mark, and the source restarts before the second, the restore is still missed, as in [Y-54](y-53-what-a-topic-cannot-show.md).

**Tests.** The cases of A-825 in `tests/bugs`.
