# AH-3: A followed table that takes another's name leaves its source copying for ever

**Who found it.** An independent test of the fix of [KN-4](kn-4-a-dropped-table-loses-its-last-changes.md), by a model. That fix caused it.

**How it showed.** A source followed `orders` and `orders_new`. After `DROP TABLE orders; ALTER TABLE orders_new RENAME TO orders`, it kept failing to add `orders` to its publication.

**Cause.** `orders_new` was still followed by its oid, and `orders` was to be copied from that same table.

**Fix.** Such a copy fails the source, and names the table that has lost its name.

**Cost.** None.

**Test.** `retired_tables.a_table_that_takes_the_name_of_another_stops_its_source`.
