# A-304: A new label that takes another's name is missed

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** In a pause, a label was added and used. An older transaction then renamed it, and added another of that name. The mirror kept the old name, with no error.

**Cause.** The order of transactions' ids was taken for that of their commits.

**Fix.** A look asks whether each new label's row [has an old version](../proving-a-mirror.md#counting-the-catalogs-updates). The labels in rows are no longer read. A copy starts over if a label is renamed while its slot is made, which only those used to show.

**Test.** The cases of A-304 in `tests/bugs`.

**Cost.** A look that finds a new label tries every place in `pg_enum`. A new label that is renamed costs a copy even if no row has used it, and so does a new column whose enum has only just had a label renamed.
