# MV-1: A table that is often truncated never finishes a move

**It is not fixed yet.**

**Who found it.** An independent test of the core while its data changes place, by a model, at `89f9c351`.

**How it shows.** A staging table was truncated every 5 s beside overlapping reports, and a retired delta node never left. Such a move also stops the balancing of every table.

**Cause,** as read. `TRUNCATE` gives the new tablet the old one's three replicas. The wait to drop one is kept by tablet, so it begins again each time.

**Case.** `leaving_nodes.a_node_retires_beside_a_table_that_is_often_truncated`, which is expected to fail.
