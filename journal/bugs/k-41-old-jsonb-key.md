# K-41: An old `JSONB` key could have two equal rows

**How it showed.** In a table from data version 11, `INSERT … VALUES ('2.0')` added a row beside that of `2`.

**Cause.** Keys are told apart by their bytes. K-7 refused `JSONB` in new keys, and left the old ones alone.

**Fix.** The query node checks each batch for such a table (`jsonb_keys.rs`), so the log decides its entries as before. A key that has no row yet must be in its shortest spelling, and the table is
searched for a longer one. No longer spelling is ever added, so concurrent writers need no common lock. A row that exists can be changed and deleted under its own spelling.

**Test.** `upgrades::an_old_jsonb_key_gets_no_second_row`, and a unit test of the spellings.

**Cost.** A new key with a fraction that ends in zero is refused. Each batch that adds a key with a number scans the table's keys. A write to a row with a longer spelling conflicts with
any other write to its table. Such a table is loaded through the log, and so within the size of a transaction.

**Rejected.** Shortening each key as it is written would put the next upsert of an old `2.0` beside that row.

**What is left.** Two equal rows that an older build wrote stay until one is deleted.
