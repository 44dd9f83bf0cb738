# Y-11: Records that Kafka deleted from an awaited topic were missed

Found by an independent test of connectors, by a model. The table got 2 of 6 rows.

**Cause.** The notice of the gap had no client to go to.

**Fix.** An awaited topic is read from offset 0, so a gap stops the source as any other does.

**Test.** The cases of Y-11 in `tests/bugs`.

**Cost.** A topic that was empty because its records had expired needs one `SKIP` for each partition.
