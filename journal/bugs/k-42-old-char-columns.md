# K-42: Trailing spaces count in a `CHAR(n)` column from before data version 12

**How it showed.** After an upgrade, `code = 'US'` does not find the `'US '` that was stored in a `CHAR(3)`.

**Cause.** At `d69194e`, `declared_type` turned `CHAR(n)` into `Varchar { max_chars: n }` while it read the statement. The log's entries and the catalog have only that
type: a column has no text of its declaration, and its values were not padded.

**No fix is possible.** `CREATE TABLE t (c CHAR(3))` and `CREATE TABLE t (c VARCHAR(3))`, followed by the same writes, left the same bytes. For `c = 'US'` the right
answer is one row in the first case and none in the second. Whatever a later version answers is wrong for one of them.

**The way out.** Whoever knows what was meant runs `ALTER TABLE t ALTER c TYPE CHAR(3)`, which [now converts the values](d-37-char-has-one-set-of-rules.md). If two
keys differ only in their trailing spaces, it fails with `23505` and changes nothing. A view that uses the column has to be dropped first, and made again. A table that is too large for one transaction, or has a `version_column`, has to be copied to a new one.

Today's answers are right for the type that was stored, so this is [a step of an upgrade](../../docs/formats.md#upgrading-a-cluster), and no longer a known issue. Nothing was fixed.

**Test.** `an_old_char_column_can_be_altered_to_char`, on the files that version 11 left.
