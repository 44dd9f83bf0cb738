# D-7: One damaged object stops every table

**Who found it.** The directed review of `d69194e`.

**How it showed.** With one bit flipped in one key index, no delta node could start. With the last manifest lost, no checkpoint finished again. With a bitmap lost, its tablet could not fold.

**The cause.** A restore failed as a whole, and a checkpoint or a fold insisted on reading what it was only going to extend.

**The fix.** A tablet whose index, bitmap or pack is missing or damaged fails alone, in a restore or in the replay. After a second such failure it is set aside: its readers get `XX001` with the object's name, the node is up
without it, and its rebuild is tried again now and then. A checkpoint does without an earlier manifest that it cannot read, and the collector begins one if it finds the last manifest lost. A job that cannot read a
bitmap asks the replicas which rows are dead.

**The tests.** `damaged_objects::` in the simulation. In `missing_bitmap.story` the jobs used to fail. Now they succeed, and a scan shows that the deleted row stays deleted.

**The cost.** A node that is `up` may lack a tablet that it has set aside, and it reads the store again for each try at the rebuild.

**What is left.** While no replica can rebuild a tablet, no checkpoint finishes, since the log has that tablet's only later writes. The object must be put back, or the table truncated or dropped, before the log's budget is spent.
An index is not made again from its file, and a lost pack is not noticed until a rebuild needs it.
