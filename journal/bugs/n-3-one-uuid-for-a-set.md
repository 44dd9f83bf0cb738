# N-3: The rows of a set shared one `gen_random_uuid()`

**Who found it.** The directed review of `d69194e`.

**How it showed.** `INSERT INTO tags SELECT gen_random_uuid(), unnest(ARRAY['a', 'b', 'c'])` reported three rows. They had one key, so one was left.

**Cause.** DataFusion computes each item of a select list that returns no set below the `Unnest`. PostgreSQL computes it for each row of the result.

**Fix.** If a select list that returns a set has a volatile item, `workarounds/beside_sets.rs` moves all its plain items above the last `Unnest`.
Marking the item in the syntax tree would have been shorter, but sets of sets have an `Unnest` for each level, and it would have moved above only the first.

**Test.** `computed_once.slt`.

**Cost.** In such a select list, the other plain items are also computed for each row of the result.
