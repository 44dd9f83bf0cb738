# CN-6: After one row of over 128 MiB, none of the named remedies works

**It is not fixed yet.**

**Who found it.** An independent test of clients and connectors, by a model, at `89f9c351`.

**How it shows.** A `bytea` of 70 MB failed a PostgreSQL source. The row was deleted, but `RESUME`, `RECOPY TABLE` and `DROP TABLE` each failed again. Only a new copy of the other tables got past it.

**Cause,** as read. The connection refuses the message before its table is known, and the other tables must be followed through it.

**Case.** `source_limits.the_remedies_get_a_source_past_a_huge_row`, which is expected to fail.
