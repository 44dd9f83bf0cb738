# A-263: Shards stop when a `NUMERIC` gets a greater scale

**Found by** an independent test with a real Debezium, by a model.

**How it showed.** Both shards went from `numeric(9,2)` to `numeric(12,4)`, and both failed. Nobody else could alter the table.

**Cause.** A shared column could be widened only to a type with the same bits, which only a key needs.

**Fix.** It takes the first of the two types, `NUMERIC`, `DOUBLE PRECISION` and `TEXT` that holds both exactly. If none does, the error gives a remedy.

**Test.** The cases of A-263, one of which carries out that remedy.

**Cost.** One shard's migration changes the type and the scale in which all are shown.
