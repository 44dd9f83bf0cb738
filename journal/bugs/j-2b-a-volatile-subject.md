# J-2b: A volatile or large subject has one type for its whole list

**How it showed.** The fix of [J-2](j-2-quoted-items-of-lists.md) left it. A volatile `BIGINT` before `IN (9007199254740992, f)` was compared with both as a float.

**Cause.** Such a subject was never copied, so its list could not be taken apart. Nor could its `BETWEEN`.

**Fix.** PostgreSQL itself copies a volatile subject: for each end of a range, for each item that reads a column, and once for all the constants. Silt now does the same where the types differ, and treats a large subject alike.
A `CASE` computes its subject once. Binding it by a lambda was considered, but none of the passes that choose types knows a bound value.

**Test.** Its cases in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** Where the items' types differ so, `0A000` is given for the volatile subject of a `CASE`, and for copies with over 16,384 parts in all.
