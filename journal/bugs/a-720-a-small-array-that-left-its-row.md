# A-720: An unchanged small array becomes null if it has left its row

**Found by** an independent test of the fixes of Kafka sources, by a model. It had been read as a lead of [A-520](a-520-array-in-a-crowded-row.md) too. **It is partly open.**

**How it showed.** An array of 60 enums stood beside a text with `STORAGE MAIN`. An update of another column made it null, with no `error`. So did one after the row's other values had shrunk.

**Cause.** Silt guessed from the row's sizes whether PostgreSQL had moved the array out, since it took it for a `text[]`, whose nulls are true.

**Fixed.** A proof that the two cannot be told apart failed: the schema of an array of enums does name its type. So a null in place of one of [over 50 items](a-822-a-small-array-of-enums-becomes-null.md) stops the source, whatever else the row has. A limit of 100 bytes stopped it at a true null in place of 30 labels, which a case forbids.

**Open.** Arrays of addresses and of ranges do have the schema of a `text[]`. An update that leaves out an `inet[]` gives the same records as one that sets a `text[]` to null, as `tests/bugs/kafka/topic_twins.py` shows.
The same guess remains for those, and for arrays of enums that are smaller or have no schema. An array of any type is trusted up to 100 bytes. Stopping at every null would stop everyday updates. `REPLICA IDENTITY FULL` avoids all of it.

**Cost.** A true null in place of such an array of enums stops the source too.

**Tests.** The cases of A-720 in `tests/bugs`.
