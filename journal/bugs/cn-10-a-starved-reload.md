# CN-10: A shard's `TRUNCATE` and reload is starved by other shards

**It is not fixed yet.**

**Who found it.** An independent test of clients and connectors, by a model, at `89f9c351`.

**How it shows.** One shard reloaded 4 million rows in a transaction, while another reloaded 270,000 every few seconds. The first had not arrived in 120 s, and each try said that the table was altered meanwhile.

**Cause,** as read. A large `TRUNCATE` raises the shared table's version inside the open transaction. Each stage of another shard's rewrite raises it too, so the commit is refused and the stream is read again.

**Case.** `source_limits.a_shards_reload_outlasts_those_of_another`, which is expected to fail.
