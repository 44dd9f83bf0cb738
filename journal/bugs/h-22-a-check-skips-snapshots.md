# H-22: `silt check` passes over snapshots that have a lifetime

**How it showed.** An independent test of the operator's tools, by a model, found it by reading. With a file of a snapshot `FOR 3 DAYS` deleted, the check said that nothing was damaged.

**Cause.** It read only the snapshots that never expire.

**Fix.** It reads each named one that has over two hours left. One with less could expire during the check, and would then seem damaged.

**Test.** The case of H-22.

**Cost.** Those reads.

**Not changed.** It does not read dropped tables.
