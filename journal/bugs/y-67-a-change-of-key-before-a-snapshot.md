# Y-67: A change of key just before a blocking snapshot stops the source

**Found by** the random test of Debezium, with the seeds 8101 and 8102, once it had later snapshots.

**How it showed.** The source stopped with "a row has taken the key of another", though the key was not `DEFERRABLE`. A new copy stopped there too.

**Cause.** That check is made if a delete has more than its key: under `REPLICA IDENTITY FULL`, or for a required column with a default. It was left out for changes before a snapshot's position, but a blocking snapshot has the stream's position, and already had the new key.

**Fix.** Old rows are not checked for any change that [such a snapshot may have had](a-522-changes-from-before-a-snapshot.md).

**Cost.** A `DEFERRABLE` key is not noticed in those changes.

**Tests.** The cases of Y-67 in `tests/bugs`.
