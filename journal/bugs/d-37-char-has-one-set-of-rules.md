# D-37, K-43, K-44, K-55, and part of Q-38: A `CHAR(n)` lost its type or its padding

**How it showed.** Trailing spaces counted after `unnest`, after a cast to `bpchar`, in a computed array of `VARCHAR`s, in `VALUES`, and in a column that had been
altered to `CHAR(n)`. `LIKE`, `concat`, JSON and clients saw no padding, and the catalogs, and so a dump, said `VARCHAR(n)`.

**Cause.** The planner had a list of places in which to trim, and anywhere else the type was dropped. It had no way to hold a value whose length its type does not give.

**Fix.** Every operand has one of five roles in [`padding.rs`](../../crates/query/src/planner/typing/padding.rs), and by default it becomes a text. A `CHAR(n)` is still held
trimmed, and is padded where it is printed. A `BPCHAR`, which is what several lengths have in common, is held with its spaces, and is sorted and grouped by a key, as
`JSONB` is. `VARCHAR` follows the same rules. Clients and the catalogs are told `character`. `ALTER … TYPE CHAR(n)` writes the table again, with the
new alteration `RetypeColumn` of data version 13.

The first form of that let an open transaction commit a value with trailing spaces afterwards. The change now counts as a migration, so that commit fails with `40001`.

**Test.** `padding.slt`, `write_ddl.slt`, and the cases of these ids.

**Cost.** Clients now get padded values of the type `bpchar`, and `varchar` for some results that were `text`. `LIKE` on a `CHAR(n)` pads each value, and
prunes no blocks. Neither does a comparison with a `BPCHAR` column. The `ALTER` must fit in one transaction, and is refused with a `version_column`.

**What is left** is K-55. A value that had to be trimmed to be ranked is shown without its padding: that of `min`, `max`, `greatest`, `least`, `nullif`, `array_replace` or a
grouping set over several lengths, and that of a `BPCHAR` column. So is a field of a row that is not printed by the expression that makes it. Padding every row was considered and not
tried: rows are compared by their bytes, so it would turn a missing space into a missing row.
