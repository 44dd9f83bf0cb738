# S-122: A zero in a key let a late change overwrite newer rows

**How it showed.** An independent review of [O-102](o-102-fields-of-structs-and-the-sign-of-a-key.md) sent `ON CONFLICT DO UPDATE SET n = excluded.n` with a low version to a table whose key has a float.
If any of its keys was `0`, all its rows overwrote those of a higher version. Such a statement also got `21000` if it repeated a key, and could get `40001` inside `BEGIN`. No release had this.

**Cause.** To keep the stored sign, the statement became an `UPDATE` of the stored rows, which keeps their versions and ignores the proposed ones.

**Fix.** It is a partial update again, and does not name the floats of the key. So the delta keeps their stored values, as it does for any column that is not named.

**Tests.** The cases of S-122 and O-102.

**Cost.** An upsert of every column fetches hints if it has such a key, as one of some columns always does.
