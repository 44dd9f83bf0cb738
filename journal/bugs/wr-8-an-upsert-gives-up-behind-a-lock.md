# WR-8: A lone `ON CONFLICT` that sets every column gave up behind a lock

**How it showed.** An independent test, by a model, sent such an upsert while a slow `MERGE` held a lock. It got `40001` after the minute of waiting.

**Cause.** Only a lone statement with a read set waited on, and this form has none.

**Fix.** It proposes its commit again for as long as it takes. A plain `INSERT` still gives up, as documented.

**Cost.** None.

**Test.** `a_lone_upsert_of_every_column_outwaits_a_lock` in `tests/simulation/keys.rs`.
