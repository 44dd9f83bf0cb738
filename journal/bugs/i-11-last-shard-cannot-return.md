# I-11: The last shard cannot drop its table and add it again

**Found by** an independent test of suspected faults, by a model.

**How it showed.** `ADD TABLE` after `DROP TABLE` gave `42P07`, if no other shard fed the table.

**Cause.** A shard could join only a table that another was feeding.

**Fix.** It may also join one that has a shared table's shape, with no default or constraint. A superuser must own that, or any user could make a table of the name and be given the source's rows.

**Test.** `the_last_shard_can_drop_and_add_its_table` and `a_shard_joins_only_a_table_that_shards_have_left`.

**Cost.** The table gets `55000` until that shard's first copy is in.
