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

**K-55, in part.** An independent review mended the common forms. `greatest`, `least` and `nullif` of a `BPCHAR` have functions of their own, in
[`bpchar.rs`](../../crates/sql/src/functions/bpchar.rs). `min` and `max` are given each value with a zero byte before its padding, which sorts as the value does, and the byte is taken out
wherever their result is read. Rows are compared by their bytes, so their fields stay trimmed, but a row's type now has their lengths, and it is padded where it is printed. So `md5(t::text)` is PostgreSQL's.

The zero byte does not serve where values are tested for equality, since it would part `'a'` from `'a '`. So `mode`, `array_agg(DISTINCT …)`, `array_replace`, `array_remove` and the sort for `percentile_disc` have
functions that go by keys, and grouping sets show the value of one of a group's rows beside its trimmed key. If nothing in a plan compares a row or takes one apart, every row is padded where it is made.

A recursive `UNION` holds a `BPCHAR` with that zero byte too, and cuts it there to find its repeats. The `ORDER BY` of a `DISTINCT` aggregate may spell its argument in another way, a field of a row keeps the type `CHAR(n)`,
and `json_agg(DISTINCT …)` [compares the rows themselves](f-92-equal-values-with-two-spellings.md).

An array of `BPCHAR` has the zero byte in each element there.

**The rest of K-55 is refused.**

- A [key column](k-75-bpchar-column-lost-its-spaces.md) is encoded from its row's bytes by nodes that do not know its type, so it has no room for padding. To refuse only a padded key
  [stopped ordinary loads](s-150-refusals-of-padding.md) long after the table had been made. So a `BPCHAR` is refused when it would become a key, and only an older key refuses padded values.
- A row that may be compared holds its fields trimmed. [`trimmed_fields.rs`](../../crates/query/src/planner/typing/trimmed_fields.rs) finds those that are then shown with no length to pad them to: a `BPCHAR`, or a `CHAR(n)` of a row
  that has passed through a function. Such a field fails with `0A000` where its row is made, if it has padding. That may refuse an answer that was right,
  [in a view](s-150-refusals-of-padding.md) too. The first form of this also refused `(r).f1 = 'a'`, which had been right.
  So a field is not taken to be shown where its padding is ignored.
