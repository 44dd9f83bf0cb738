# D-147: A recursion of JSON refused a null or a quoted literal

**How it showed.** An independent tester of [S-124](s-124-rows-with-jsonb-that-were-refused.md) found it. If the first term gave `JSON` or `JSONB`, a bare `NULL` or `'{}'` in the recursive term got `42883`, also under `UNION ALL`.

**Cause.** DataFusion casts that term to the Arrow types of the first, so the literal passed for a text.

**Fix.** It is read as the first term's kind of JSON, as in any other `UNION`.

**Test.** The case of D-147.

**Cost.** `'{}'::text` is taken there too, which PostgreSQL refuses.

**Attack.** An independent tester tried seven recursions. A quoted literal is still refused if the recursive term has a `LIMIT`, as it was in `ca3d9625`.
