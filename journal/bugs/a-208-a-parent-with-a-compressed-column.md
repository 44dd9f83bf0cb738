# A-208: A parent with a compressed column stops its child's source (open)

**How it showed.** [The audit](../audit-rounds.md) mirrored only the child of a MariaDB table with a `COMPRESSED` column. At the parent's first delete the source failed, and blamed a malformed message. No row was wrong.

**Likely cause.** As in [A-207](a-207-a-cascade-from-a-versioned-table.md), the parent is not checked. Its rows must be read to find their keys, and the log has a type of its own for such a column.

**Not done.** Skip that type's values, or refuse the child with the reason.
