# A-300: An event trigger holds up a source

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** A trigger logged DDL to a table that it named without a schema. Every stamp failed, so the source kept reconnecting and did not show a new column.

**Cause.** A stamp is DDL, and the source's sessions have only `pg_catalog` on their search path.

**Fix.** All DDL on the publication runs with the search path of the user or the database, or else PostgreSQL's default. A failed stamp names its statement.

**Test.** `a_source_goes_on_beside_a_trigger_that_logs_ddl`, and `a_trigger_has_the_search_path_of_its_database_throughout_a_sources_life`.

**Cost.** A trigger that refuses the comment, or needs a path from `postgresql.conf`, still holds the source up, with an error.
