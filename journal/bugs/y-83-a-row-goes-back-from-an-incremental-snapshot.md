# Y-83: A late change of a moved key takes its row back from an incremental snapshot

**Found by** a model, from a sighting of the nineteenth audit: 96 rows went back for a while, after a crash of Connect and a new partition. That run's records were not kept, so this is a cause that gives its symptom, and may not be the only one.

**How it showed.** With records that the case writes itself, a snapshot's row came in a new partition, and an earlier change of its key then came in the old one. `89f9c351` wrote the change over the row.
A backlog in Connect's producer gives that order, since a new partition has none. So does a crash that loses the old partition's tail.

**Cause.** Only changes were remembered by key. A snapshot's row was not, so the change passed for its key's latest. [A-725](a-725-a-snapshot-before-a-rewind.md) had covered only changes that the source itself had put off.

**Tests.** The cases of Y-83 in `tests/bugs/kafka/cases.txt`.
