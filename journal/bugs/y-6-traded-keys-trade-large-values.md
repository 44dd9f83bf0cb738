# Y-6: Rows that traded keys got each other's large values

Found by an independent test of connectors, by a model. Connect crashed after a trade of keys, and sent it again.

**Cause.** A repeat was recognised only by its new key having a row.

**Fix.** Repeats are [dropped by their positions](../ordering-kafka.md).

**Test.** The cases of Y-6 in `tests/bugs`.

**Cost.** That of C-4.
