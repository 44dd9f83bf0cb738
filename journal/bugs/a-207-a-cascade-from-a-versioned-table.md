# A-207: A cascade from a table with system versioning leaves deleted rows in the mirror

**How it showed.** [The audit](../audit-rounds.md) mirrored only the child of a MariaDB table that was made `WITH SYSTEM VERSIONING`, and deleted a parent. Its children stayed in Silt, and the source said `following`.

**Cause.** MariaDB logs such a delete as an update of a hidden column, but cascades it as a delete. Silt saw an update that kept the key. A parent that is not mirrored had met none of the checks of a mirrored table.

**Fix.** A table is refused if a cascade can reach it from such a one.

**Test.** The case, which fails without the fix.
