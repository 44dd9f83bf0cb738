# W-148: A start-up option or a `SET` took another value than in PostgreSQL

**How it showed.** An independent tester of clients gave `-c search_path=a,\ b`, and the second schema was dropped. `SET app.tenant = $$x$$` kept its dollars, `= local` reset the setting, and `E'a\\b'` was refused.

**Cause.** The options were split at every blank, and `SET` knew only plain strings, and took `LOCAL` for every setting as it does for the time zone.

**Fix.** Both read what PostgreSQL does, but for an escape that spells a character by its number, which is still refused.

**Test.** Three cases in `tests/bugs/protocol/portals.py`.

**Cost.** A feed that named its source as `$$db$$` now has the source `db`, which begins without a sequence number. It must name `'$$db$$'` to go on with the old one.

**Attack.** An independent tester compared about 40 values with PostgreSQL, and found [W-172](w-172-a-search-path-in-dollar-quotes.md).
