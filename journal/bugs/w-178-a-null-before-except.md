# W-178: A null on the left of `EXCEPT` or `INTERSECT` is a text

**How it showed.** An independent tester of [W-145](w-145-a-prepared-statement-changes-its-result.md) described a portal of `SELECT $1 EXCEPT SELECT n FROM t`, and then bound a null. The parameter had no declared type. It got `0A000`.

**Cause.** These operations return the types of their left side, and a null with no type is sent as a text. A result must now match its last description.

**A failed attempt** gave such a null the type on the right. But a stored view may use that column as a text, as in `length(x)`, and two such views failed after an upgrade.

**Fix.** A query with either word is described before a null of no type is bound to it. A written `NULL` means what it did.

**Test.** A case in `tests/bugs/protocol/portals.py`.

**Cost.** Such a statement is planned once more.
