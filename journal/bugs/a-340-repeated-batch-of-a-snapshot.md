# A-340: A repeated batch undoes the changes after a snapshot's rows

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** A broker stalled, and Connect sent a batch twice. An update was lost and a deleted row returned. `1cfe6aed` does not have it.

**Cause.** The repeated changes were dropped, but a snapshot's rows always counted as new.

**Fix.** A snapshot's row is dropped if it was sent before its key's last change.

**Test.** The cases of A-340 in `tests/bugs`.

**Cost.** It trusts Connect's clock, and reaches only the recent keys. A row and a change with equal times are not told apart.
