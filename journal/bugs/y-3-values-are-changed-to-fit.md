# Y-3: A column that became a text or a float kept its old type

Found by an independent test of connectors, by a model. `('00501', 0.0049)` was mirrored as `(501, 0.00)`.

**Cause.** Any type was kept in case a user had chosen it.

**Fix.** A column whose type has once held the declared one follows it. Numbers of two kinds become a plain `NUMERIC`, and a text gets a new copy, if the topic has every row. A mirror from before learns this from its last records.

**Test.** The cases of Y-3 in `tests/bugs`.

**Cost.** A shard, or a table whose topic has lost records, stops at a change to a text.
