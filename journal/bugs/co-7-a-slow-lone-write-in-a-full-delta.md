# CO-7: A slow lone write fails when others fill the delta

**It is fixed only in part.**

**Who found it.** An independent test of the core near its limits, by a model, at `89f9c351`.

**How it shows.** With another table at 87% of the delta's budget, a lone `ON CONFLICT` of ten seconds got `40001`, since its snapshot was too old. Nothing was written.

**Cause,** as read. It has no durable pin, pressure ends the other pins, and the statement does not start over.

**What is fixed.** A lone `ON CONFLICT` that has a query or a computed update now pins its snapshot durably, as `UPDATE` does.

**What is left.** From 90% of the budget, a durable pin ends too unless a checkpoint has saved it, and the statement still does not start over.

**Case.** `slow_readers.a_slow_lone_upsert_outlasts_others_who_fill_the_delta`, which is expected to fail.
