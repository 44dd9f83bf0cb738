# CN-2: Large rows in several sources at once take a node past `--memory`

**It is not fixed yet.**

**Who found it.** An independent test of clients and connectors, by a model, at `89f9c351`.

**How it shows.** Thirty shards got two rows of 14 MB, and a node of 1 GiB reached 1,373 MiB. With 20 MySQL sources, one blob of 100 MB in a database that none follows took it to 1,457.

**Cause,** as read. Each connection may hold a message of 128 MiB with no reservation, and MySQL's gathers an event before its table is known.

**Case.** `source_limits.a_blob_that_no_source_follows_stays_within_memory`, which is expected to fail.
