# H-1: Retiring delta nodes loses the tables that were just dropped

**How it showed.** An independent test of the operator's tools, by a model, found it. After a scale from four delta nodes to two, `UNDROP` gave `55000` for half of the tables.

**Cause.** A departed tablet is in no list of placements, so it was not moved, and only its replicas could save it.

**Fix.** Any delta node replays such a tablet from the last checkpoint and the log, as [Rows that only the log has](../rows-that-only-the-log-has.md) explains.

**Test.** The cases of H-1.

**Cost.** A replay reads the log since the last checkpoint once more. Retirement does not wait.
